package verify

import (
	"fmt"
	"math"
	"strings"

	"lumen.example/lumen.git/internal/base/clock"
)

// maxViolationsPerRule limits the violations that a report describes. All are counted.
const maxViolationsPerRule = 5

type rule struct{ promise, name string }

var (
	ruleHardDependency = rule{"P1", "hard_dependency"}
	ruleReadyRecord    = rule{"P1", "ready_record"}
	ruleFalseReport    = rule{"P1", "false_ready_report"}
	ruleBudget         = rule{"P2", "budget"}
	ruleGateBudget     = rule{"P2", "gate_budget"}
	ruleBreaker        = rule{"P2", "breaker_trip"}
	ruleAutomaticFence = rule{"P2", "automatic_fence"}
	ruleStartLimit     = rule{"P2", "start_limit"}
	ruleStartTogether  = rule{"P2", "start_together"}
	ruleGrant          = rule{"P2", "grant"}
	ruleDuplicate      = rule{"P3", "duplicate"}
	ruleGeneration     = rule{"P3", "generation"}
	ruleReplacement    = rule{"P3", "replacement"}
	ruleHeldGrant      = rule{"P3", "held_grant"}
	ruleLostRecord     = rule{"P3", "lost_record"}
	ruleDivergence     = rule{"P3", "divergence"}
	ruleRefused        = rule{"P4", "refused_start"}
	ruleSoftDependency = rule{"P4", "soft_dependency"}
	ruleUnreadyAnswer  = rule{"P5", "unready_answer"}
	ruleDeadAnswer     = rule{"P5", "dead_answer"}
	ruleStaleAnswer    = rule{"P5", "stale_answer"}
	ruleEmptyAnswer    = rule{"P5", "empty_answer"}
	ruleNoMajority     = rule{"P5", "answer_without_majority"}
	ruleUnexpectedExit = rule{"P6", "unexpected_exit"}
	rulePreemption     = rule{"P6", "preemption"}
	ruleExcuse         = rule{"P3", "excuse"}
	ruleStopOrder      = rule{"P6", "stop_order"}
)

// Violation is one event that breaks a promise.
type Violation struct {
	Promise     string  `json:"promise"`
	Rule        string  `json:"rule"`
	Seconds     float64 `json:"seconds"`      // scenario time
	EventNumber int     `json:"event_number"` // counted from 1; in a trace, the line
	Message     string  `json:"message"`
}

// Report is the checker's verdict.
type Report struct {
	EventsChecked    int            `json:"events_checked"`
	LookupsChecked   int            `json:"lookups_checked"` // answered lookups
	Violations       int            `json:"violations"`
	ViolationsByRule map[string]int `json:"violations_by_rule"`
	FirstViolations  []Violation    `json:"first_violations"` // the first few of each rule
}

// FormatViolations returns the count and the first violations as lines of text.
func (r Report) FormatViolations() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-23s %d (%d events and %d answered lookups checked)\n", "violations", r.Violations, r.EventsChecked, r.LookupsChecked)
	for _, violation := range r.FirstViolations {
		fmt.Fprintf(&text, "  %s %s at %.3f s, event %d: %s\n",
			violation.Promise, violation.Rule, violation.Seconds, violation.EventNumber, violation.Message)
	}
	if omitted := r.Violations - len(r.FirstViolations); omitted > 0 {
		fmt.Fprintf(&text, "  and %d more\n", omitted)
	}
	return text.String()
}

// reportViolation records that the present event breaks a rule.
func (c *Checker) reportViolation(broken rule, format string, arguments ...any) {
	c.reportViolationAt(c.now, c.eventNumber, broken, format, arguments...)
}

func (c *Checker) reportViolationAt(moment clock.Instant, eventNumber int, broken rule, format string, arguments ...any) {
	c.report.Violations++
	c.report.ViolationsByRule[broken.name]++
	if c.report.ViolationsByRule[broken.name] <= maxViolationsPerRule {
		c.report.FirstViolations = append(c.report.FirstViolations, Violation{
			Promise: broken.promise, Rule: broken.name, Seconds: c.toSeconds(moment),
			EventNumber: eventNumber, Message: fmt.Sprintf(format, arguments...),
		})
	}
}

func (c *Checker) toSeconds(moment clock.Instant) float64 {
	return math.Round(c.header.Speed.ToScenario(moment.Sub(c.header.Origin)).Seconds()*1000) / 1000
}
