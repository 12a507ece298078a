package drill

import (
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/drill/timing"
	"lumen.example/lumen.git/internal/rehearsal/verify"
)

// maxQueuedBatches holds tens of seconds of a full-size drill's events.
const maxQueuedBatches = 1 << 18

// eventBatch is consecutive events. observed, if set, is closed once the observer has seen them.
type eventBatch struct {
	events   []history.Event
	endTime  clock.Instant // no later event precedes it
	observed chan struct{}
}

// eventQueue runs the observer in a goroutine of its own. A checker that is slower than the cluster
// then falls behind, instead of filling the pipe and stalling every process.
type eventQueue struct {
	batches chan eventBatch
	ended   chan struct{}

	mutex          sync.Mutex
	observer       *rehearsal.Observer
	timing         *timing.Collector
	isFinished     bool
	keepsChecking  bool
	trippedDomains []region.DomainID // not cut yet
	maxLag         time.Duration
}

func startEventQueue(observer *rehearsal.Observer, collector *timing.Collector) *eventQueue {
	q := &eventQueue{batches: make(chan eventBatch, maxQueuedBatches), ended: make(chan struct{}), observer: observer, timing: collector}
	go func() {
		defer close(q.ended)
		for batch := range q.batches {
			q.observeEvents(batch.events, batch.endTime)
			if batch.observed != nil {
				close(batch.observed)
			}
		}
	}()
	return q
}

func (q *eventQueue) observeEvents(events []history.Event, endTime clock.Instant) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isFinished && !q.keepsChecking {
		return
	}
	if len(events) > 0 {
		q.maxLag = max(q.maxLag, clock.Now().Sub(events[0].Time))
	}
	for _, event := range events {
		if !q.isFinished {
			q.timing.Observe(event)
		}
		q.trippedDomains = append(q.trippedDomains, q.observer.Observe(event)...)
	}
	q.trippedDomains = append(q.trippedDomains, q.observer.Advance(endTime-1)...)
}

func (q *eventQueue) takeTrippedDomains() []region.DomainID {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	domains := q.trippedDomains
	q.trippedDomains = nil
	return domains
}

func (q *eventQueue) getProgress() rehearsal.Progress {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.observer.GetProgress()
}

// completion is what decides the end of a run.
type completion struct {
	isComplete, isTripDue, isTrippingRepeatedly bool
	stallDeadline                               clock.Instant
}

func (q *eventQueue) checkCompletion(progressTime clock.Instant) completion {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.observer.NoteProgress(progressTime)
	return completion{
		isComplete: q.observer.IsComplete(), stallDeadline: q.observer.GetStallDeadline(),
		isTripDue: len(q.trippedDomains) > 0 || q.observer.IsTripDue(), isTrippingRepeatedly: q.observer.IsTrippingRepeatedly(),
	}
}

func (q *eventQueue) finish(keepsChecking bool) (rehearsal.Result, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isFinished, q.keepsChecking = true, keepsChecking
	return q.observer.Finish(clock.Now())
}

func (q *eventQueue) getVerdict() verify.Report {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.observer.GetVerdict()
}
