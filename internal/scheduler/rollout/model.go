// Package rollout predicts how long the rest of a small recovery takes under a given order of starts, and
// searches for a better order. It imitates the scheduler's passes on expected durations, and does no I/O.
package rollout

import "time"

// Model is the part of a recovery that has yet to happen. Times are from the present.
type Model struct {
	// Capacities has, by resource, a headroom above the steady draw or a start limit.
	Capacities []int64
	Services   []Service
	Jobs       []Job
	// SpareCount is the number of instances that serving does not wait for.
	SpareCount int
}

// Service is indexed like the plan's services.
type Service struct {
	Duration, Warmup time.Duration
	ReadyCount       int
	MinReady         int
	IsCritical       bool  // it has priority 0
	IsUrgent         bool  // priority 0 needs it, so it never waits for a phase
	Dependents       []int // the services that wait for its min_ready
}

// Job is Count equal units of one service. A unit is one instance, or the members of a group that start at once.
type Job struct {
	Service       int
	Count         int
	InstanceCount int // of one unit
	IsGroup       bool
	Claims        []Claim // of one unit
	// Dependents are the jobs that wait for all units of this one.
	Dependents []int

	State State
	// Delay is the time until an Idle job's machine has booted, a Starting one is ready, or a Warming one is warm.
	Delay time.Duration
}

// State is the phase of all units of a job at present.
type State uint8

// A finished instance is no job.
const (
	Idle State = iota
	Starting
	Warming
)

// Claim is what one unit needs of a resource.
type Claim struct {
	Resource int
	// Surge is returned once the unit is ready, or with IsHeldInWarmup once it is warm. Steady is never returned.
	Surge, Steady  int64
	IsHeldInWarmup bool
	// IsShared says that a service with no ready instance gets only its share of the resource.
	IsShared bool
}

// Task is the unit of an order: the starts of one service, up to its limits. A limit of 0 is none.
type Task struct {
	Service        int
	ActiveLimit    int // only until the service has this many instances ready or starting
	KeptCount      int // only while more of its instances than this are idle
	AllowsBackfill bool
	// Phase makes the task wait until those of all lower phases have started their instances, even while capacity is
	// idle. A steady draw that comes early slows down all later starts.
	Phase int
}

// Outcome is the prediction for one order.
type Outcome struct {
	Serving, Complete, Critical time.Duration
	// StalledCount is the number of instances that never start.
	StalledCount int
	// HasWaited says that some start waited for a resource. If none did, no order is better.
	HasWaited bool
}
