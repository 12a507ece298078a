package agent

import (
	"errors"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/metrics"
)

// checkReadiness returns nil while the agent can launch instances and answer lookups.
func (p *process) checkReadiness() (err error) {
	if failure := p.inspectCore(func(core *Core, _ supervisor.Runner) { err = core.checkReadiness(clock.Now()) }); failure != nil {
		return failure
	}
	return err
}

func (c *Core) checkReadiness(now clock.Instant) error {
	if _, isFresh := c.view.GetAge(now); !isFresh {
		return errors.New("the agent has no fresh view from a leader")
	}
	if c.registration == 0 || !c.IsConfirmed() {
		return errors.New("the ledger has not confirmed this agent")
	}
	return nil
}

func (p *process) collectMetrics(scrape *metrics.Scrape) {
	isReady := false
	// Without a core there is only lumen_agent_ready.
	_ = p.inspectCore(func(core *Core, _ supervisor.Runner) {
		now := clock.Now()
		isReady = core.checkReadiness(now) == nil
		scrape.AddGauge("lumen_agent_view_index", "The ledger index of the view that discovery answers from.", float64(core.view.Index()))
		if age, isFresh := core.view.GetAge(now); isFresh {
			scrape.AddGauge("lumen_agent_view_age_seconds", "The age of that view; absent while it is stale.", age.Seconds())
		}
		counts := map[string]int{}
		for phase := region.PhaseIdle; phase.IsValid(); phase++ {
			counts[phase.String()] = 0
		}
		for _, instance := range core.view.Plan().Machines[p.machine].Instances {
			counts[core.grants[instance].Phase.String()]++
		}
		scrape.AddCounts("lumen_agent_instances", "The machine's instances, by the phase of their newest grant.", "phase", counts)
	})
	scrape.AddCondition("lumen_agent_ready", "Whether the agent is confirmed and has a fresh view.", isReady)
}
