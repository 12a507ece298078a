package forecast

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// trialCount is odd, so that one trial is the median. The longest of many paths is longer than the
// longest expected path, which is why durations are sampled.
const trialCount = 9

// trial is one pass over the dependency graph, with sampled durations.
type trial struct {
	*model
	seed       uint64
	random     *rand.Rand
	times      []serviceTimes
	finishes   []finish
	softClocks map[region.ServiceID]float64
	last       finish // of the services so far
}

type serviceTimes struct {
	ready float64 // infinite if it never is
	// local is when its typical instance is ready, and afterBoot how long that takes on a machine that has just booted.
	local, afterBoot float64
	// predecessor is 1 plus the dependency that opens its gate, or 0.
	predecessor region.ServiceID
}

// finish says that count instances become ready at a time.
type finish struct {
	seconds, count float64
	service        region.ServiceID
}

// samplePaths returns the median trial.
func (m *model) samplePaths() *Prediction {
	trials := make([]*trial, trialCount)
	for seed := range uint64(trialCount) {
		trials[seed] = &trial{model: m, seed: seed}
	}
	predictions := parallel.Map(trials, (*trial).predictPath)
	priority0 := column.Map(predictions, func(prediction *Prediction) float64 { return prediction.Priority0Seconds })
	slices.SortFunc(predictions, func(a, b *Prediction) int { return cmp.Compare(a.PathSeconds, b.PathSeconds) })
	slices.Sort(priority0)
	median := predictions[trialCount/2]
	median.Priority0Seconds = priority0[trialCount/2]
	return median
}

func (t *trial) predictPath() *Prediction {
	t.random, t.times, t.softClocks = rand.New(rand.NewPCG(t.seed, 0)), make([]serviceTimes, len(t.services)), map[region.ServiceID]float64{}
	prediction := &Prediction{}
	for id := range t.prefetchServices() {
		t.sampleService(id)
		t.sampleReplacements(id)
		ready := t.times[id].ready
		if math.IsInf(ready, 1) {
			continue
		}
		if ready > t.last.seconds {
			t.last = finish{seconds: ready, service: id}
		}
		if t.services[id].priority == 0 {
			prediction.Priority0Seconds = max(prediction.Priority0Seconds, ready)
		}
	}
	last := t.last
	later := slices.DeleteFunc(t.finishes, func(other finish) bool { return other.seconds <= last.seconds })
	slices.SortFunc(later, func(a, b finish) int { return cmp.Compare(b.seconds, a.seconds) })
	spareCount := t.spareCount
	for _, other := range later {
		spareCount -= other.count
		if spareCount < 0 {
			last = other
			break
		}
	}
	prediction.PathSeconds = last.seconds
	for next := last.service + 1; next != 0 && last.seconds > 0; next = t.times[next-1].predecessor {
		prediction.Path = append(prediction.Path, Step{next - 1, t.services[next-1].startSeconds, min(t.times[next-1].ready, last.seconds)})
	}
	slices.Reverse(prediction.Path)
	return prediction
}

// prefetchServices yields Plan.Order, in which the rows of the services are scattered, after loading them into the CPU cache.
func (t *trial) prefetchServices() iter.Seq[region.ServiceID] {
	const servicesPerPrefetch = 64
	return func(yield func(region.ServiceID) bool) {
		for services := range slices.Chunk(t.plan.Order, servicesPerPrefetch) {
			column.Prefetch(t.times, services)
			var loaded uint32 // a copy of the whole row would race with removeSurplus
			for _, id := range services {
				if modeled := &t.services[id]; len(modeled.edges) > 0 && len(modeled.representatives) > 0 {
					loaded |= uint32(modeled.edges[0].To) | uint32(modeled.representatives[0].machine)
				}
			}
			runtime.KeepAlive(loaded)
			for _, id := range services {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// findGate returns when the dependencies of a service are ready or waived, and the time that those
// with machine scope take after a boot.
func (t *trial) findGate(id region.ServiceID) (gate, afterBoot float64, predecessor region.ServiceID) {
	var soft float64
	var softPredecessor region.ServiceID
	var missing []region.ServiceID
	for _, edge := range t.services[id].edges {
		ready := t.times[edge.To].ready
		if edge.MachineScope {
			ready, afterBoot = t.times[edge.To].local, max(afterBoot, t.times[edge.To].afterBoot)
		}
		if edge.Soft && math.IsInf(ready, 1) {
			missing = append(missing, edge.To)
		} else if edge.Soft && ready > soft {
			soft, softPredecessor = ready, edge.To+1
		} else if !edge.Soft && ready > gate {
			gate, predecessor = ready, edge.To+1
		}
	}
	for _, target := range missing {
		if shared := t.joinSoftClock(target, gate) + t.services[id].softTimeoutSeconds; shared > soft {
			soft, softPredecessor = shared, predecessor
		}
	}
	if timeout := gate + t.services[id].softTimeoutSeconds; soft > timeout {
		gate = timeout
	} else if soft > gate {
		gate, predecessor = soft, softPredecessor
	}
	return gate, afterBoot, predecessor
}

// joinSoftClock returns when the clock of a target that never becomes ready started, given a dependent that waits from begin.
func (t *trial) joinSoftClock(target region.ServiceID, begin float64) float64 {
	if _, hasStarted := t.softClocks[target]; !hasStarted {
		t.softClocks[target] = begin
		if slices.ContainsFunc(t.plan.Services[target].Dependents, func(edge plan.EdgeID) bool { return t.input.State.GetWaiver(edge) == ledger.WaivedByTimeout }) {
			t.softClocks[target] = math.Inf(-1)
		}
	}
	t.softClocks[target] = min(t.softClocks[target], begin)
	return t.softClocks[target]
}

func (t *trial) sampleService(id region.ServiceID) {
	modeled, times := &t.services[id], &t.times[id]
	*times = serviceTimes{}
	if modeled.missingCount > 0 {
		times.ready, times.local = math.Inf(1), math.Inf(1)
	}
	if modeled.pendingCount == 0 {
		return
	}
	gate, afterBoot, predecessor := t.findGate(id)
	if math.IsInf(gate, 1) {
		return
	}
	mean := modeled.startSeconds
	if modeled.isEstimated {
		estimate := mean / t.meanServiceRatio
		mean = estimate * t.serviceRatios.drawAbove(t.random, modeled.longestAge/estimate)
	}

	var buffer [maxRepresentatives]float64
	readyTimes, weight := buffer[:len(modeled.representatives)], float64(modeled.pendingCount)/float64(len(modeled.representatives))
	for index, instance := range modeled.representatives {
		begin := gate
		if modeled.maxStarts > 0 {
			begin += mean * math.Floor((float64(index)+0.5)*weight/float64(modeled.maxStarts))
		}
		if instance.isStarting {
			begin = -instance.age
		} else if instance.isDark {
			begin = max(begin, t.drawBootSeconds(instance.machine)+afterBoot)
		}
		readyTimes[index] = begin + mean*t.instanceRatios.drawAbove(t.random, instance.age/mean)
		if readyTimes[index] > t.last.seconds {
			t.finishes = append(t.finishes, finish{readyTimes[index], weight, id})
		}
	}
	slices.Sort(readyTimes)
	times.local, times.afterBoot, times.predecessor = getReadyTime(readyTimes, float64(modeled.pendingCount-modeled.instanceCount/2)/weight), afterBoot+mean, predecessor
	if modeled.missingCount <= modeled.pendingCount {
		times.ready = getReadyTime(readyTimes, float64(modeled.missingCount)/weight)
	}
}

// sampleReplacements follows sampleService, and makes the service wait for its last replacement too.
func (t *trial) sampleReplacements(id region.ServiceID) {
	modeled, times := &t.services[id], &t.times[id]
	if modeled.replacementCount == 0 {
		return
	}
	begin, predecessor := modeled.replacementDelay, region.ServiceID(0)
	if gate, _, opener := t.findGate(id); begin >= 0 && gate > begin {
		begin, predecessor = gate, opener
	}
	mean := modeled.startSeconds
	if ready := begin + mean*t.instanceRatios.drawAbove(t.random, max(0, -begin)/mean); ready > times.ready {
		times.ready, times.predecessor = ready, predecessor
	}
}

// getReadyTime returns when count of the sorted readyTimes have passed.
func getReadyTime(readyTimes []float64, count float64) float64 {
	if count <= 0 {
		return 0
	}
	return readyTimes[min(int(math.Ceil(count)), len(readyTimes))-1]
}

// drawBootSeconds gives one machine the same boot for all its instances.
func (t *trial) drawBootSeconds(machine region.MachineID) float64 {
	return t.bootSeconds * float64(rand.NewPCG(t.seed, uint64(machine)).Uint64()) / math.MaxUint64
}
