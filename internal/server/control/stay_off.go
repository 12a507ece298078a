package control

import (
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
)

func describeStayOff(state *ledger.State, command *ledger.Control) Effect {
	effect, idleWatts := describeFence(state, command), region.Milliwatts(0)
	for machine := range command.Target.ListMachines(state.Plan()) {
		idleWatts += state.Plan().Machines[machine].IdleWatts
	}
	effect.Summary += fmt.Sprintf(", and %s W of idle_watts", idleWatts-state.ComputeSwitchOnNeed(command.Target).IdleWatts)
	effect.addWarning(true, "switching them on needs %s W of headroom; run lumen allow-on %s first", idleWatts, command.Target.Format(state.Plan()))
	return effect
}

func describeAllowOn(state *ledger.State, command *ledger.Control) (effect Effect) {
	need := state.ComputeSwitchOnNeed(command.Target)
	effect.Summary = fmt.Sprintf("charges %s W of idle_watts, so that %s can be switched on", need.IdleWatts, terminal.FormatQuantity(need.MachineCount, "machine"))
	effect.addWarning(need.Shortfall > 0, "domain %s lacks %s W for that; shed load before you switch them on", state.Plan().Domains[need.Domain].Name, need.Shortfall)
	return effect
}
