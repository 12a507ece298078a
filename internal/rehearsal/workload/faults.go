package workload

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// faultKinds are used in order, cyclically, so that a fault count selects the same kinds for every seed.
var faultKinds = []scenario.Fault{
	{Action: scenario.KillLeader},
	{Action: scenario.PowerCut, Target: scenario.TargetDomain},
	{Action: scenario.KillMajority},
	{Action: scenario.Isolate, Target: scenario.TargetDomain},
	{Action: scenario.PauseLeader},
	{Action: scenario.KillAgent, Target: scenario.TargetDomain},
	{Action: scenario.WipeFollower},
	{Action: scenario.PauseAgent, Target: scenario.TargetMachine},
	{Action: scenario.IsolateLeader},
	{Action: scenario.SetBudget, Target: scenario.TargetDomain},
	{Action: scenario.RollbackFollower},
	{Action: scenario.PowerCut},
}

// drawFaults draws one temporary fault in each of options.Faults equal intervals after the median boot.
func (g *generator) drawFaults() []scenario.Fault {
	var faults []scenario.Fault
	for index := range g.options.Faults {
		interval := g.profile.faultWindow / time.Duration(g.options.Faults)
		intervalStart := g.profile.medianBoot + time.Duration(index)*interval
		fault := faultKinds[index%len(faultKinds)]
		fault.At = g.drawBetween(intervalStart, intervalStart+interval/2)
		fault.For = g.drawBetween(2*time.Second, 45*time.Second)
		switch machine := drawElement(g.random, g.allMachines); fault.Target {
		case scenario.TargetMachine:
			fault.Machine = machine
		case scenario.TargetDomain:
			fault.Domain = g.declared.Machines[machine].Domain
		}
		if fault.Action == scenario.SetBudget {
			fault.Budget = g.declared.Domains[fault.Domain].Budget / region.Watt * 2 / 3 * region.Watt
		}
		faults = append(faults, fault)
	}
	return faults
}
