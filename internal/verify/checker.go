// Package verify checks the record of a run against the promises P1 to P6.
package verify

import (
	"lumen/internal/clock"
	"lumen/internal/history"
	"lumen/internal/verify/topology"
)

// Checker checks a stream of events. So far it reports only breaker trips and unexpected exits.
type Checker struct {
	header      history.Header
	now         clock.Instant
	eventNumber int
	report      Report
}

// NewChecker returns a checker for the run that header describes.
func NewChecker(_ *topology.Topology, header history.Header) *Checker {
	return &Checker{header: header, report: Report{ViolationsByRule: map[string]int{}}}
}

// Observe checks the next event.
func (c *Checker) Observe(event *history.Event) error {
	c.now = event.Time
	c.eventNumber++
	switch event.Kind {
	case history.BreakerTrip:
		c.reportViolation(ruleBreaker, "%q", event.Detail)
	case history.UnexpectedExit:
		c.reportViolation(ruleUnexpectedExit, "%q", event.Detail)
	}
	return nil
}

// CountViolations returns the number of violations so far.
func (c *Checker) CountViolations() int { return c.report.Violations }

// Finish returns the verdict.
func (c *Checker) Finish() Report { return c.report }
