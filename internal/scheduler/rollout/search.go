package rollout

import (
	"math/rand/v2"
	"slices"
)

// journal/rollouts.md has the measurements behind these values.
const (
	// maxStepCount bounds one search to a few milliseconds, and maxMoveCount that of a tiny model.
	maxStepCount = 200_000
	maxMoveCount = 100
	// One in phaseMoveInterval moves changes a phase.
	phaseMoveInterval = 3
	// phasePenalty is the least gain for which capacity is left idle, since the durations may be wrong.
	phasePenalty = 0.05
	// The weights of the other measures beside serving.
	completeWeight, criticalWeight = 0.25, 0.1
)

// computeCost is in seconds. A stall costs more than any wait.
func (o Outcome) computeCost() float64 {
	const stallSeconds = 1e7
	return o.Serving.Seconds() + completeWeight*o.Complete.Seconds() + criticalWeight*o.Critical.Seconds() + stallSeconds*float64(o.StalledCount)
}

// FindBetterOrder returns an order that beats preferred by the fraction minGain of its time, or nil. It takes the best of preferred
// and the alternatives, and then moves single tasks at random while that gains. Each order needs, for each service with an idle
// job, a task without limits. Equal arguments give equal results.
func (m *Model) FindBetterOrder(preferred []Task, alternatives [][]Task, minGain float64, seed uint64) []Task {
	r := newRunner(m)
	outcome := r.playOrder(preferred)
	if !outcome.HasWaited || len(preferred) < 2 {
		return nil
	}
	best, bestCost := preferred, outcome.computeCost()
	requiredCost := bestCost - minGain*(1+completeWeight)*outcome.Serving.Seconds()
	for _, order := range alternatives {
		if cost := r.evaluateOrder(order); cost < bestCost {
			best, bestCost = order, cost
		}
	}
	random := rand.New(rand.NewPCG(seed, 0))
	best = slices.Clone(best)
	moved := slices.Clone(best)
	for move := 0; move < min(maxMoveCount, 2*len(best)*len(best)) && r.stepCount < maxStepCount; move++ {
		copy(moved, best)
		if from := random.IntN(len(moved)); random.IntN(phaseMoveInterval) > 0 {
			moveTask(moved, from, random.IntN(len(moved)))
		} else {
			m.changePhase(moved, from, random.IntN(2) == 0)
		}
		if cost := r.evaluateOrder(moved); cost < bestCost {
			best, moved, bestCost = moved, best, cost
		}
	}
	if bestCost >= requiredCost {
		return nil
	}
	return best
}

func moveTask(order []Task, from, to int) {
	task := order[from]
	_ = slices.Insert(slices.Delete(order, from, from+1), to, task) // within the same array
}

// changePhase postpones a task and the later ones of its service to a new last phase, or returns them to the first.
func (m *Model) changePhase(order []Task, index int, isPostponed bool) {
	phase, service := 0, order[index].Service
	if isPostponed && !m.Services[service].IsUrgent {
		phase = 1 + slices.MaxFunc(order, func(a, b Task) int { return a.Phase - b.Phase }).Phase
	}
	for later := index; later < len(order); later++ {
		if order[later].Service == service {
			order[later].Phase = phase
		}
	}
}

func (r *runner) evaluateOrder(order []Task) float64 {
	cost := r.playOrder(order).computeCost()
	if slices.ContainsFunc(order, func(task Task) bool { return task.Phase > 0 }) {
		cost *= 1 + phasePenalty
	}
	return cost
}
