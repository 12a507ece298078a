package forecast

import (
	"math"

	"lumen/internal/plan"
	"lumen/internal/region"
)

// maxRepresentatives bounds the instances of one service whose times are sampled.
const maxRepresentatives = 12

// model is the remaining work of a recovery.
type model struct {
	durations
	input       Input
	plan        *plan.Plan
	services    []serviceModel
	queues      *queues
	bootSeconds float64
	// spareCount is the number of instances that serving does not wait for.
	spareCount float64
}

type serviceModel struct {
	start           start
	startSeconds    float64 // expected of one instance
	longestAge      float64 // of its starts in progress
	pendingCount    int     // instances that will become ready
	missingCount    int     // those of them that min_ready needs
	removedCount    int     // those of them that are surplus
	representatives []representative
}

// representative stands for an equal part of a service's pending instances.
type representative struct {
	machine            region.MachineID
	isStarting, isDark bool
	age                float64
}

func newModel(input Input) *model {
	compiled, darkCount := input.State.Plan(), 0
	for id := range compiled.Machines {
		if !input.State.ReadySet().IsConfirmed(region.MachineID(id)) && !compiled.Machines[id].IsRemoved {
			darkCount++
		}
	}
	m := &model{
		durations: learnDurations(input), input: input, plan: compiled, services: make([]serviceModel, len(compiled.Services)),
		queues: newQueues(input.State), bootSeconds: predictBootSeconds(input.BootAges, darkCount),
	}
	var pending [3][]representative // starting, idle and dark, so that each keeps its share of the representatives
	for _, id := range compiled.Order {
		pending = m.addInstances(id, [3][]representative{pending[0][:0], pending[1][:0], pending[2][:0]})
		pending[0] = append(append(pending[0], pending[1]...), pending[2]...)
		m.services[id].chooseRepresentatives(pending[0])
	}
	return m
}

func (m *model) addInstances(id region.ServiceID, pending [3][]representative) [3][]representative {
	state, service, modeled := m.input.State, &m.plan.Services[id], &m.services[id]
	modeled.startSeconds = max(service.StartEstimate.Seconds(), minStartSeconds) * m.meanServiceRatio
	if observed := m.input.Starts[id]; observed.Count > 0 {
		modeled.startSeconds = observed.getMeanSeconds()
	} else if state.HasRecordedDuration(id) {
		modeled.startSeconds = state.GetExpectedDuration(id).Seconds()
	}
	modeled.missingCount = service.MinReady - state.ReadySet().CountReady(id)
	modeled.start = m.queues.newStart(id, modeled.startSeconds)
	start := &modeled.start
	for _, instance := range service.Instances {
		machine, phase := m.plan.Instances[instance].Machine, state.GetInstance(instance).Phase
		switch isDark := !state.ReadySet().IsConfirmed(machine); {
		case !isDark && phase.IsReady():
			start.addReady(machine, phase, m.input.GetAge(instance))
		case m.input.IsExcluded(instance) || isDark && math.IsInf(m.bootSeconds, 1):
			m.queues.addSteadyDraw(machine, state.GetInstanceDraw(instance))
			continue
		case isDark:
			start.addPending(machine, 0)
			pending[2] = append(pending[2], representative{machine: machine, isDark: true})
		case phase == region.PhaseIdle:
			start.addPending(machine, 0)
			pending[1] = append(pending[1], representative{machine: machine})
		default:
			age := m.input.GetAge(instance)
			start.addPending(machine, age)
			modeled.longestAge = max(modeled.longestAge, age)
			pending[0] = append(pending[0], representative{machine: machine, isStarting: true, age: age})
		}
		m.spareCount += 1 - ServingRatio
	}
	return pending
}

func (s *serviceModel) chooseRepresentatives(pending []representative) {
	s.pendingCount = len(pending)
	s.representatives = make([]representative, min(len(pending), maxRepresentatives))
	for index := range s.representatives {
		s.representatives[index] = pending[(2*index+1)*len(pending)/(2*len(s.representatives))]
	}
}
