package truth

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// refreshCost is the scenario time, for each starting service, for which a refresh of the rates postpones the next.
// It bounds the work to 20,000 services a simulated second, however often loads change (journal/true-scenarios.md).
const refreshCost = 50 * time.Microsecond

const notInHeap = -1

// workClock measures the work that each start of one service has done.
type workClock struct {
	rate        float64 // 0 while the starts wait
	reading     float64 // at readingTime, in nanoseconds at full rate
	readingTime clock.Instant
	// work is ordered by the reading at which each start finishes. It may also hold attempts that have ended.
	work                   clock.Queue[attemptKey]
	workCount, viableCount int // of the others; a viable one is below maxFutileAttempts
	deadline               clock.Instant
	heapIndex              int
}

func (c *workClock) read(now clock.Instant) float64 {
	return c.reading + c.rate*float64(now.Sub(c.readingTime))
}

func (s *Starts) addWork(launched *service, key attemptKey, duration time.Duration) {
	if launched.heapIndex == notInHeap {
		launched.rate, launched.reading, launched.readingTime = s.computeRate(launched), 0, s.now
		heap.Push(&s.clocks, launched)
	}
	state := s.attempts.Get(key.instance)
	state.hasWork = true
	launched.countWork(state, +1)
	launched.work.Push(clock.Instant(launched.read(s.now)).Add(duration), key)
	s.updateDeadline(launched)
}

func (c *workClock) countWork(state *attempt, change int) {
	c.workCount += change
	if state.futileCount < maxFutileAttempts {
		c.viableCount += change
	}
}

func (s *Starts) removeWork(owner *service, state *attempt) {
	state.hasWork = false
	owner.countWork(state, -1)
	if owner.workCount == 0 {
		heap.Remove(&s.clocks, owner.heapIndex)
		owner.work = clock.Queue[attemptKey]{}
	}
}

// finishWork takes the first start of a service whose deadline has come.
func (s *Starts) finishWork(owner *service) {
	if key := owner.work.Pop(); s.isStarting(key) {
		state := s.attempts.Get(key.instance)
		s.removeWork(owner, state)
		state.futileCount = min(state.futileCount+1, maxFutileAttempts) // until EndStart says that it is ready
		s.effects = append(s.effects, Effect{Kind: FinishStart, Instance: key.instance})
	}
	if owner.heapIndex != notInHeap {
		s.updateDeadline(owner)
	}
}

func (s *Starts) computeRate(dependent *service) float64 {
	if s.isWaiting(dependent) {
		return 0
	}
	return dependent.computeLoadedRate()
}

// computeLoadedRate returns the rate of the slowest dependency.
func (s *service) computeLoadedRate() float64 {
	rate := 1.0
	for _, loaded := range s.capacities {
		rate = min(rate, loaded.rate)
	}
	return rate
}

func (s *Starts) setRate(dependent *service, rate float64) {
	if dependent.heapIndex != notInHeap && rate != dependent.rate {
		dependent.reading, dependent.readingTime, dependent.rate = dependent.read(s.now), s.now, rate
		s.updateDeadline(dependent)
	}
}

// requestRefresh follows a change of the rate of a capacity.
func (s *Starts) requestRefresh() { s.refreshTime = min(s.refreshTime, max(s.now, s.nextRefresh)) }

func (s *Starts) refreshRates() {
	s.refreshTime, s.nextRefresh = clock.Never, s.now.Add(s.speed.ToClock(time.Duration(len(s.clocks))*refreshCost))
	for _, starting := range slices.Clone(s.clocks) {
		if starting.rate > 0 { // only updateWait ends a wait
			s.setRate(starting, starting.computeLoadedRate())
		}
	}
}

func (s *Starts) updateDeadline(owner *service) {
	const maxDelay = float64(clock.Never / 2)
	owner.deadline = clock.Never
	if owner.rate > 0 {
		delay := math.Ceil((float64(owner.work.GetDeadline()) - owner.reading) / owner.rate)
		owner.deadline = owner.readingTime.Add(time.Duration(max(0, min(delay, maxDelay))))
	}
	heap.Fix(&s.clocks, owner.heapIndex)
}

// clockHeap implements heap.Interface by deadline.
type clockHeap []*service

func (h *clockHeap) getDeadline() clock.Instant {
	if len(*h) == 0 {
		return clock.Never
	}
	return (*h)[0].deadline
}

func (h *clockHeap) Len() int { return len(*h) }

func (h *clockHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *clockHeap) Swap(i, j int) {
	services := *h
	services[i], services[j] = services[j], services[i]
	services[i].heapIndex, services[j].heapIndex = i, j
}

func (h *clockHeap) Push(added any) {
	added.(*service).heapIndex = len(*h)
	*h = append(*h, added.(*service))
}

func (h *clockHeap) Pop() any {
	last := (*h)[len(*h)-1]
	last.heapIndex, *h = notInHeap, (*h)[:len(*h)-1]
	return last
}
