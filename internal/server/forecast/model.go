package forecast

import (
	"math"

	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// maxRepresentatives bounds the instances of one service whose times are sampled.
const maxRepresentatives = 12

// model is the remaining work of a recovery.
type model struct {
	durations
	input       Input
	plan        *plan.Plan
	services    []serviceModel
	draws       *ledger.DrawReader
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
	idleCount       int     // those of them that wait on confirmed machines
	roundCount      int     // see countRounds
	removedCount    int     // those of them that are surplus
	representatives []representative
	edges           []plan.Edge // those in force, copied once for all trials

	// These are copied from other tables, so that a trial reads one row for each service.
	priority, maxStarts, instanceCount int
	softTimeoutSeconds                 float64
	isEstimated                        bool // no start has been observed or recorded

	// These are the results of Input.GetReplacements. missingCount omits the replacements.
	replacementCount int
	replacementDelay float64
}

// representative stands for an equal part of a service's pending instances.
type representative struct {
	machine            region.MachineID
	isStarting, isDark bool
	age                float64
}

func newModel(input Input, serviceShards [][]region.ServiceID) *model {
	compiled, darkCount := input.State.Plan(), 0
	for id := range compiled.Machines {
		if !input.State.ReadySet().IsConfirmed(region.MachineID(id)) && !compiled.Machines[id].IsRemoved {
			darkCount++
		}
	}
	m := &model{
		durations: learnDurations(input), input: input, plan: compiled, services: make([]serviceModel, len(compiled.Services)),
		draws: input.State.NewDrawReader(),
	}
	if !input.bootsAtOnce {
		m.bootSeconds = predictBootSeconds(input.BootAges, darkCount)
	}
	shards := parallel.Map(serviceShards, m.modelShard)
	m.queues = shards[0]
	for _, other := range shards[1:] {
		m.queues.add(other)
	}
	m.spareCount = (1 - ServingRatio) * float64(m.queues.startableCount)
	return m
}

// modelShard fills the models of services, and returns the queues of their instances alone.
func (m *model) modelShard(services []region.ServiceID) *queues {
	q := newQueues(m.input.State)
	var pending [3][]region.InstanceID // starting, idle and dark, so that each keeps its share of the representatives
	for _, id := range services {
		if m.plan.Services[id].Admission != plan.Admitted {
			continue
		}
		pending = m.addInstances(q, id, [3][]region.InstanceID{pending[0][:0], pending[1][:0], pending[2][:0]})
		m.services[id].roundCount = m.countRounds(id, m.services[id].missingCount-len(pending[0]))
		pending[0] = append(append(pending[0], pending[1]...), pending[2]...)
		modeled := &m.services[id]
		modeled.pendingCount, modeled.idleCount, modeled.representatives = len(pending[0]), len(pending[1]), m.chooseRepresentatives(pending[0])
		if modeled.pendingCount+modeled.replacementCount > 0 {
			modeled.edges = m.listEdgesInForce(id)
		}
	}
	return q
}

func (m *model) listEdgesInForce(id region.ServiceID) []plan.Edge {
	edges := make([]plan.Edge, 0, len(m.plan.Services[id].Dependencies))
	for _, edgeID := range m.plan.Services[id].Dependencies {
		if m.input.State.GetWaiver(edgeID) == ledger.NotWaived {
			edges = append(edges, m.plan.Edges[edgeID])
		}
	}
	return edges
}

func (m *model) addInstances(q *queues, id region.ServiceID, pending [3][]region.InstanceID) [3][]region.InstanceID {
	state, service, modeled := m.input.State, &m.plan.Services[id], &m.services[id]
	modeled.startSeconds = max(estimateStartSeconds(state, id), minStartSeconds) * m.meanServiceRatio
	if observed := m.input.Starts[id]; observed.Count > 0 {
		modeled.startSeconds = observed.getMeanSeconds()
	} else if state.HasRecordedDuration(id) && !m.input.IgnoresRecords {
		modeled.startSeconds = state.GetExpectedDuration(id).Seconds()
	} else {
		modeled.isEstimated = true
	}
	modeled.priority, modeled.maxStarts, modeled.instanceCount = service.Priority, service.MaxStarts, len(service.Instances)
	modeled.softTimeoutSeconds = service.SoftTimeout.Seconds()
	modeled.replacementCount, modeled.replacementDelay = m.input.GetReplacements(id)
	modeled.missingCount = state.GetMinReady(id) - state.ReadySet().CountReady(id) - modeled.replacementCount
	modeled.start = q.newStart(id, modeled.startSeconds)
	start := &modeled.start
	for instance := range ledger.PrefetchMachines(state, service.Instances, q.machines) {
		machine, phase := m.plan.Instances[instance].Machine, state.GetInstance(instance).Phase
		switch isDark := !state.ReadySet().IsConfirmed(machine); {
		case !isDark && phase.IsReady():
			q.addSteadyDraw(machine, start.steady)
			if phase.DrawsStartWatts() {
				q.addWarmup(start, machine, m.input.GetAge(instance))
			}
		case m.input.IsExcluded(instance) || isDark && math.IsInf(m.bootSeconds, 1):
			q.addSteadyDraw(machine, m.draws.GetInstanceDraw(instance))
			continue
		case isDark:
			q.addPending(start, machine, 0)
			pending[2] = append(pending[2], instance)
		case phase == region.PhaseIdle:
			q.addPending(start, machine, 0)
			pending[1] = append(pending[1], instance)
		default:
			age := m.input.GetAge(instance)
			q.addPending(start, machine, age)
			modeled.longestAge = max(modeled.longestAge, age)
			pending[0] = append(pending[0], instance)
		}
		q.startableCount++
	}
	return pending
}

func (m *model) chooseRepresentatives(pending []region.InstanceID) []representative {
	chosen, state := make([]representative, min(len(pending), maxRepresentatives)), m.input.State
	for index := range chosen {
		id := pending[(2*index+1)*len(pending)/(2*len(chosen))]
		machine := m.plan.Instances[id].Machine
		chosen[index] = representative{machine: machine, isDark: !state.ReadySet().IsConfirmed(machine)}
		if !chosen[index].isDark && state.GetInstance(id).Phase != region.PhaseIdle {
			chosen[index].isStarting, chosen[index].age = true, m.input.GetAge(id)
		}
	}
	return chosen
}
