package scheduler

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// minPassInterval bounds the rate of scheduling passes. The first pass after a pause does not wait.
	minPassInterval = 20 * time.Millisecond
	// openGateInterval replaces it after a gate has opened, which happens about once per service.
	openGateInterval = 2 * time.Millisecond
	// passesPerStart is the least number of passes during a mean start, so that returned capacity is
	// idle for at most 0.1% of the time.
	passesPerStart = 500
)

// pacing spaces passes by the number of tasks that the last one found blocked. In a congested
// region each pass would otherwise visit thousands of them for a few grants.
type pacing struct {
	lastPassTime clock.Instant
	interval     time.Duration
	maxInterval  time.Duration
}

func newPacing(compiled *plan.Plan, speed clock.Speed) pacing {
	var total, count float64
	for _, id := range compiled.Order {
		service := &compiled.Services[id]
		total += float64(service.StartEstimate) * float64(len(service.Instances))
		count += float64(len(service.Instances))
	}
	return pacing{maxInterval: min(speed.ToClock(time.Duration(total/max(1, count)))/passesPerStart, 10*minPassInterval)}
}

func (p *pacing) notePass(now clock.Instant, blockedCount int) {
	p.lastPassTime, p.interval = now, max(minPassInterval, min(throttleDelay*time.Duration(blockedCount), p.maxInterval))
}

// noteOpenGate cancels the longer interval, which a chain of dependencies would pay at each edge.
func (p *pacing) noteOpenGate() { p.interval = min(p.interval, openGateInterval) }

func (p *pacing) getNextPassTime() clock.Instant { return p.lastPassTime.Add(p.interval) }
