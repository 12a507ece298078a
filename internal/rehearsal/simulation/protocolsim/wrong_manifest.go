package protocolsim

import (
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// WrongManifestSeedOffset, added to a seed of any kind, gives the region undeclared dependencies and capacities.
//
// They are arbitrary, so that no order of starts may exist, and they end with the faults. The promises must hold beside them, and
// what the scheduler has inferred, which is then wrong, must not keep the region from recovering.
const WrongManifestSeedOffset = 1_000_000_000

var inferenceFaultKind = faultKind{"disable inference", targetMachine, (*simulation).disableInference}

// declareErrors also stretches the fault phase, because a collapse takes 30 s and a start is overdue after 2 min.
func (s *simulation) declareErrors() {
	random, services := s.random, s.manifest.Services
	stretch := drawOne[time.Duration](random, 2, 3, 6)
	s.settings.faultPhase, s.settings.meanFaultGap, s.settings.aimRate = stretch*s.settings.faultPhase, stretch*s.settings.meanFaultGap, s.settings.aimRate/float64(stretch)
	exponent := drawOne(random, 2.0, 8, 8, 12) // these starts take seconds, and must become much slower to cause a collapse
	s.scenario.SlowdownCurve = func(ratio float64) float64 { return math.Pow(ratio, -exponent) }
	edgeRate, capacityRate := drawOne(random, 0, 0.1, 0.3), drawOne(random, 0, 0.5, 1, 1)
	if capacityRate > 0 && random.drawChance(0.7) { // the budgets admit too few starts for an overload
		for id := range s.manifest.Domains {
			s.manifest.Domains[id].Budget *= 4
		}
	}
	for id := range region.ServiceID(len(services)) {
		if !s.isTargetOfCyclicSoftEdge(id) { // the observer cannot know whether the plan has broken that, and so what the limit admits
			services[id].MaxDependentLoad = drawOne(random, 0, 0, 0, 2, 5)
		}
		for target := range region.ServiceID(len(services)) {
			if target != id && random.drawChance(edgeRate) {
				s.scenario.Dependencies = append(s.scenario.Dependencies, scenario.Dependency{
					Service: id, Target: target, SendsLookups: random.drawChance(0.7),
					Behavior: drawOne(random, scenario.BehaviorWait, scenario.BehaviorExit, scenario.BehaviorHang, scenario.BehaviorNone),
				})
			}
		}
		if services[id].Type == manifest.TypeDaemon && random.drawChance(capacityRate) {
			s.scenario.Capacities = append(s.scenario.Capacities, scenario.Capacity{
				Service: id, Starts: drawOne(random, 1.0, 1, 1, 2), CollapseRatio: drawOne(random, 0, 1.2, 1.2, 1.2, 2),
				Recovery: random.drawDuration(scenario.DefaultRecovery), FailsProbes: random.drawChance(0.5),
			})
		}
	}
}

func (s *simulation) isTargetOfCyclicSoftEdge(target region.ServiceID) bool {
	isSoftEdge := func(edge manifest.Dependency) bool { return edge.Soft && edge.Service == target }
	for id, acyclic := range topology.New(s.manifest).Soft {
		if slices.ContainsFunc(s.manifest.Services[id].DependsOn, isSoftEdge) && !slices.ContainsFunc(acyclic, isSoftEdge) {
			return true
		}
	}
	return false
}

// withoutErrors returns the scenario that holds once the faults have ended.
func withoutErrors(actual *scenario.Scenario) *scenario.Scenario {
	corrected := *actual
	corrected.Dependencies, corrected.Capacities = nil, nil
	return &corrected
}

// endErrors counts them as crashes, since they too may have used max_attempts.
func (s *simulation) endErrors() {
	if s.scenario.AffectsStarts() {
		s.emulator.EndErrors(s.now)
		s.faults.crashedInstances.ClearAll().FlipRange(0, uint(len(s.plan.Instances)))
	}
}

// disableInference leaves it off in a third of the cases, because the region must recover without it too.
func (s *simulation) disableInference(_ *host, duration time.Duration) {
	kinds := drawOne(s.random, ledger.InferenceObservedEdges, ledger.InferenceWindows, ledger.AllInferences)
	s.queueControl(ledger.Control{Action: ledger.ActionDisableInference, Inferences: kinds})
	if s.random.drawChance(2.0 / 3) {
		s.scheduleFaultStep(duration, func() { s.queueControl(ledger.Control{Action: ledger.ActionEnableInference, Inferences: kinds}) })
	}
}

// advisePreemption is the supervisor's part of an advisory preemption. A quarter of the starts extend their timeout.
func (s *simulation) advisePreemption(m *machine, grant region.Grant) {
	if (uint32(grant.Instance)+uint32(grant.Generation))%4 == 0 {
		s.result.Counts["declined preemption"]++
		s.faults.crashedInstances.Set(uint(grant.Instance.Original())) // the observer takes its exit for ordered
		return
	}
	s.noteStep(m.process, "advisory preemption")
	s.preemptProcess(m, grant, region.PhaseReturned)
}
