// Package timing derives the control plane's rates and delays from the events of a drill.
package timing

import (
	"cmp"
	"slices"
	"strings"

	"gonum.org/v1/gonum/stat"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
)

// Distribution summarizes delays.
type Distribution struct {
	Count   int     `json:"count"`
	Median  float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	P999    float64 `json:"p999_ms"`
	Maximum float64 `json:"max_ms"`
}

// samples holds delays in milliseconds.
type samples []float64

func (s *samples) addDelay(start, end clock.Instant) {
	*s = append(*s, float64(end.Sub(start).Microseconds())/1000)
}

func (s samples) summarize() Distribution {
	if len(s) == 0 {
		return Distribution{}
	}
	slices.Sort(s)
	getQuantile := func(fraction float64) float64 { return stat.Quantile(fraction, stat.Empirical, s, nil) }
	return Distribution{len(s), getQuantile(0.5), getQuantile(0.99), getQuantile(0.999), getQuantile(1)}
}

// Summary is in clock time. docs/drill.md defines each field.
type Summary struct {
	ReadySpanSeconds        float64        `json:"ready_span_seconds"`
	Acknowledgement         Distribution   `json:"acknowledgement"`
	BootSpanSeconds         float64        `json:"boot_span_seconds"`
	Registration            Distribution   `json:"registration"`
	DependencyToLaunch      Distribution   `json:"dependency_to_launch"`
	DependencyToFirstLaunch Distribution   `json:"dependency_to_first_launch"`
	CommitToLaunch          Distribution   `json:"commit_to_launch"`
	GrantResumption         Distribution   `json:"grant_resumption"`
	PlanChangePause         Distribution   `json:"plan_change_pause"`
	HealthySuspensionCount  int            `json:"healthy_suspension_count"`
	LookupCount             int            `json:"lookup_count"`
	FailedLookupCount       int            `json:"failed_lookup_count"`
	FailedLookups           map[string]int `json:"failed_lookups"`
	RecordingDelaySeconds   float64        `json:"recording_delay_seconds"`
}

type readyReport struct {
	sequence region.Sequence
	sendTime clock.Instant
}

type machineState struct {
	bootTime       clock.Instant      // 0 once the machine has registered
	healthyTime    clock.Instant      // of its registration, or the end of its last fault
	statusIndex    region.LedgerIndex // of its registration or last suspension; 0 without a registration
	faultCount     int
	unacknowledged []readyReport
}

func (m *machineState) isHealthySince(start clock.Instant) bool {
	return m.statusIndex != 0 && m.faultCount == 0 && m.healthyTime <= start
}

// Collector consumes the events of one run in time order. It is not safe for concurrent use.
type Collector struct {
	summary  Summary
	machines []machineState
	launches launchTracker
	plans    planPauseTracker

	firstBootTime, firstGrantTime, leaderFaultTime clock.Instant
	appliedIndex, leaderFaultIndex                 region.LedgerIndex
	acknowledgements, registrations, resumptions   samples
}

// NewCollector returns a collector for a run of compiled.
func NewCollector(compiled *plan.Plan) *Collector {
	return &Collector{
		summary:  Summary{FailedLookups: map[string]int{}},
		machines: make([]machineState, max(1, len(compiled.Machines))), launches: newLaunchTracker(compiled),
	}
}

// Observe consumes one event.
func (c *Collector) Observe(event history.Event) {
	event.Time = event.Time.Add(-event.Delay)
	c.summary.RecordingDelaySeconds = max(c.summary.RecordingDelaySeconds, event.Delay.Seconds())
	c.plans.observeEvent(&event)
	services := c.launches.plan.Services
	if event.Generation != 0 && (int(event.Service) >= len(services) || int(event.Index) >= len(services[event.Service].Instances)) || int(event.Machine) >= len(c.machines) {
		return // a plan change has added it
	}
	switch machine := &c.machines[event.Machine]; event.Kind {
	case history.MachineBoot:
		machine.bootTime = event.Time
		if c.firstBootTime == 0 {
			c.firstBootTime = event.Time
		}
		c.summary.BootSpanSeconds = event.Time.Sub(c.firstBootTime).Seconds()
	case history.MachinePowerOff, history.RegistrationSent:
		machine.statusIndex, machine.unacknowledged = 0, nil
	case history.RegistrationAccepted:
		if machine.bootTime != 0 {
			c.registrations.addDelay(machine.bootTime, event.Time)
		}
		machine.bootTime, machine.healthyTime, machine.statusIndex = 0, event.Time, event.LedgerIndex
	case history.AgentFaultBegin:
		machine.faultCount++
	case history.AgentFaultEnd:
		machine.faultCount, machine.healthyTime = machine.faultCount-1, event.Time
	case history.MachineSuspended:
		if machine.isHealthySince(event.Time) && event.LedgerIndex > machine.statusIndex {
			machine.statusIndex = event.LedgerIndex
			c.summary.HealthySuspensionCount++
		}
	case history.LookupCompleted:
		if machine.isHealthySince(event.Lookup.SendTime) {
			c.summary.LookupCount++
			if !event.Lookup.Answered {
				c.summary.FailedLookupCount++
				c.summary.FailedLookups[cmp.Or(event.Detail, "other")]++
			}
		}
	case history.ReportSent:
		if event.Phase.IsReady() && c.launches.takeUnreported(event) {
			machine.unacknowledged = append(machine.unacknowledged, readyReport{event.Sequence, event.Time})
		}
	case history.ReportAcknowledged:
		for len(machine.unacknowledged) > 0 && machine.unacknowledged[0].sequence <= event.Sequence {
			c.acknowledgements.addDelay(machine.unacknowledged[0].sendTime, event.Time)
			c.summary.ReadySpanSeconds = event.Time.Sub(c.firstGrantTime).Seconds()
			machine.unacknowledged = machine.unacknowledged[1:]
		}
	case history.ProcessReady:
		c.launches.observeReady(event)
	case history.ProcessStart:
		c.launches.observeStart(event, machine)
	case history.EntryApplied:
		c.appliedIndex = max(c.appliedIndex, event.LedgerIndex)
		c.launches.observeEntry(event)
	case history.NodeFaultBegin:
		if strings.HasSuffix(event.Detail, "_leader") && c.leaderFaultTime == 0 {
			c.leaderFaultTime, c.leaderFaultIndex = event.Time, c.appliedIndex+1 // one batch may be in flight
		}
	case history.GrantReceived:
		c.observeGrant(event)
		c.launches.observeGrant(event)
	default:
	}
}

func (c *Collector) observeGrant(event history.Event) {
	if c.firstGrantTime == 0 {
		c.firstGrantTime = event.Time
	}
	if c.leaderFaultTime != 0 && event.LedgerIndex > c.leaderFaultIndex {
		c.resumptions.addDelay(c.leaderFaultTime, event.Time)
		c.leaderFaultTime = 0
	}
}

// Summarize returns the summary of the events so far.
func (c *Collector) Summarize() Summary {
	summary := c.summary
	summary.Acknowledgement, summary.Registration = c.acknowledgements.summarize(), c.registrations.summarize()
	summary.DependencyToLaunch, summary.DependencyToFirstLaunch = c.launches.delays.summarize(), c.launches.firstDelays.summarize()
	summary.GrantResumption, summary.PlanChangePause = c.resumptions.summarize(), c.plans.pauses.summarize()
	summary.CommitToLaunch = c.launches.commitDelays.summarize()
	return summary
}
