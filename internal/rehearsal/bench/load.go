package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// One lookup in socketInterval goes through HTTP.
	socketInterval = 100
	// drainTimeout bounds the wait for acknowledgements and answers after the last report.
	drainTimeout = 20 * time.Second
	// minSleep bounds the generator's wake-ups. The delay that it causes counts as latency.
	minSleep = time.Millisecond
)

type scheduledReport struct {
	offset   time.Duration
	machine  *machine
	instance region.InstanceID
}

// listReports returns the worker's part of the schedule, in order. All its instances must be granted.
func (w *worker) listReports() (reports []scheduledReport) {
	for id, m := range w.machines {
		for _, instance := range w.listReporting(id) {
			if offset := w.offsets[instance]; offset < w.duration {
				reports = append(reports, scheduledReport{offset, m, instance})
			}
		}
	}
	slices.SortFunc(reports, func(a, b scheduledReport) int { return cmp.Compare(a.offset, b.offset) })
	return reports
}

// getOffset avoids clock.Now, whose system call would cost as much as a lookup.
func (w *worker) getOffset() time.Duration { return time.Since(w.origin) }

// convertInstant repeats its readings until no pause of the process has separated them.
func convertInstant(instant clock.Instant) time.Time {
	const maxError = 50 * time.Microsecond
	for {
		if before, now := time.Now(), clock.Now(); time.Since(before) < maxError {
			return before.Add(instant.Sub(now))
		}
	}
}

// offerLoad is an open loop: no report or instance waits for an earlier one.
func (w *worker) offerLoad(ctx context.Context, reports []scheduledReport) {
	w.origin = convertInstant(w.startTime)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lookups sync.WaitGroup
	offset := w.getOffset()
	for position, report := range reports {
		if report.offset > offset {
			time.Sleep(max(report.offset, offset+minSleep) - w.getOffset())
			offset = w.getOffset()
		}
		report.machine.reportState(region.InstanceState{Grant: report.machine.getGrant(report.instance), Phase: region.PhaseRunning})
		if w.config.LookupCount > 0 {
			lookups.Go(func() { w.lookUpDependencies(ctx, report.instance, position) })
		}
	}
	defer time.AfterFunc(drainTimeout, cancel).Stop()
	lookups.Wait()
	_ = waitUntil(ctx, w.hasNothingPending) // the samples show what is missing
}

func (w *worker) lookUpDependencies(ctx context.Context, instance region.InstanceID, position int) {
	placement := w.plan.Instances[instance]
	m, targets := w.machines[placement.Machine], w.dependencies[placement.Service]
	var counts LookupCounts
	var visibility, deadListing time.Duration
	lookupCount := len(targets) * w.config.CopyCount
	sent := w.getOffset()
	for i := range lookupCount {
		target, lookUp := targets[i/w.config.CopyCount], m.lookUpInProcess
		if w.mayLoseAllRecords(target, sent) {
			continue
		}
		if (position*lookupCount+i)%socketInterval == 0 {
			lookUp = m.lookUpOverSocket
			counts.OverSockets++
		}
		answer, err := lookUp(ctx, w.plan.Services[target].Name)
		received := w.getOffset()
		if err == nil {
			err = w.checkAnswer(target, answer, sent, received)
			visibility, deadListing = max(visibility, w.getOmissionTime(target, answer, sent)), max(deadListing, w.getDeadListingTime(target, answer, sent))
		}
		counts.countLookup(answer.Age, err)
		sent = received
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples.Lookups.addCounts(counts)
	w.samples.Visibilities, w.samples.DeadListing = append(w.samples.Visibilities, visibility), max(w.samples.DeadListing, deadListing)
	w.samples.Resolutions = append(w.samples.Resolutions, sent-w.offsets[instance])
}
