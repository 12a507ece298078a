package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

var (
	errWrong = errors.New("wrong answer")
	errStale = errors.New("stale answer")
)

// Result is the outcome of a run. Rates, counts and cores cover the load only.
type Result struct {
	OfferedRate      float64 `json:"offered_per_second"`
	AcknowledgedRate float64 `json:"acknowledged_per_second"`
	Offered          int     `json:"offered"`
	Acknowledged     int     `json:"acknowledged"`
	// ReadyInLedger is the leader's count after the run.
	ReadyInLedger   int          `json:"ready_in_ledger"`
	Acknowledgement Percentiles  `json:"acknowledgement"`
	Lookups         LookupCounts `json:"lookups"`
	// Resolution is the time from an instance's scheduled time to the end of all its lookups.
	Resolution    Percentiles `json:"resolution"`
	LedgerEntries uint64      `json:"ledger_entries"`
	Elections     uint64      `json:"elections"`
	LeaderCores   float64     `json:"leader_cores"`
	Suspensions   int         `json:"suspensions"`
	// Visibility is, for each instance, how long the oldest record that one of its answers lacked had been due.
	Visibility Percentiles `json:"visibility"`
	// Launch is the time from the scheduled record that opens a dependent's gate to its launch.
	Launch          Percentiles `json:"launch"`
	MissingLaunches int         `json:"missing_launches"`
	EarlyLaunches   int         `json:"early_launches"`
	// These are in Mbit/s, on the node's network interface. FollowerSent is that of the busiest follower.
	LeaderSent     float64 `json:"leader_sent_mbit"`
	LeaderReceived float64 `json:"leader_received_mbit"`
	FollowerSent   float64 `json:"follower_sent_mbit"`
	// These count from the kill: until the last answer that listed the dead machine, and the launches of the grants that were returned just after it.
	Kill               KillTarget  `json:"kill,omitempty"`
	DeadListingSeconds float64     `json:"dead_listing_seconds,omitempty"`
	Regrant            Percentiles `json:"regrant,omitzero"`
	// KilledInstances are those of the dead machine, whose suspension is not in Suspensions.
	KilledInstances int `json:"killed_instances,omitempty"`
	// LeaderMebibytes is the peak resident memory, and SetupSeconds the time from the first process to the last grant.
	LeaderMebibytes int     `json:"leader_mebibytes"`
	SetupSeconds    float64 `json:"setup_seconds"`
	// CoresPerRelay is the mean over the first relay candidates, each with its own agent.
	CoresPerRelay float64 `json:"cores_per_relay"`
	// AgentCores is the sum over all other agents, with the load generator and its checks.
	AgentCores float64 `json:"agent_cores"`
}

// IsCorrect reports whether every record and answer passed its check, without an election or a suspension that no kill caused.
func (r Result) IsCorrect() bool {
	return r.Acknowledged == r.Offered && r.ReadyInLedger == r.Offered-r.KilledInstances && r.Lookups.ExampleError == "" &&
		(r.Elections == 0 || r.Kill == KillLeader) && r.Suspensions == 0 && r.MissingLaunches == 0 && r.EarlyLaunches == 0
}

// String returns the text output of lumen bench.
func (r Result) String() string {
	text := fmt.Sprintf("records  %d offered at %.0f/s, %d acknowledged at %.0f/s, %d in the ledger\nlatency  %v\n",
		r.Offered, r.OfferedRate, r.Acknowledged, r.AcknowledgedRate, r.ReadyInLedger, r.Acknowledgement)
	if counts := r.Lookups; counts.Total > 0 {
		text += fmt.Sprintf("lookups  %d (%d over sockets): %d wrong, %d stale, %d failed, oldest %d ms\n         all of one instance: %v\n",
			counts.Total, counts.OverSockets, counts.Wrong, counts.Stale, counts.Failed, counts.MaxAgeMilliseconds, r.Resolution)
		text += fmt.Sprintf("         oldest missing record: %v\n", r.Visibility)
	}
	if r.Launch.Max > 0 || r.MissingLaunches != 0 || r.EarlyLaunches > 0 {
		text += fmt.Sprintf("launch   %v; %d missing, %d early\n", r.Launch, r.MissingLaunches, r.EarlyLaunches)
	}
	if r.Kill == KillLeader {
		text += fmt.Sprintf("kill     returned grants were launched after: min %.1f ms, %v\n", r.Regrant.Min, r.Regrant)
	} else if r.Kill != "" {
		text += fmt.Sprintf("kill     the machine was listed for %.2f s\n", r.DeadListingSeconds)
	}
	text += fmt.Sprintf("Mbit/s   leader %.1f out and %.1f in, busiest follower %.1f out\n", r.LeaderSent, r.LeaderReceived, r.FollowerSent)
	if r.Lookups.ExampleError != "" {
		text += "example  " + r.Lookups.ExampleError + "\n"
	}
	return text + fmt.Sprintf("ledger   %d entries, %d elections, %d suspensions, leader %d MiB, setup %.0f s\ncores    leader %.2f, each relay %.3f, agents and load %.1f",
		r.LedgerEntries, r.Elections, r.Suspensions, r.LeaderMebibytes, r.SetupSeconds, r.LeaderCores, r.CoresPerRelay, r.AgentCores)
}

// Percentiles summarizes latencies in milliseconds.
type Percentiles struct {
	Min  float64 `json:"min_ms"`
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
}

// String formats the percentiles on one line.
func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", p.P50, p.P99, p.P999, p.Max)
}

func computePercentiles(latencies []time.Duration) Percentiles {
	if len(latencies) == 0 {
		return Percentiles{}
	}
	slices.Sort(latencies)
	getPercentile := func(permille int) float64 { return latencies[(len(latencies)*permille-1)/1000].Seconds() * 1000 }
	return Percentiles{Min: latencies[0].Seconds() * 1000, P50: getPercentile(500), P99: getPercentile(990), P999: getPercentile(999), Max: getPercentile(1000)}
}

// LookupCounts counts lookups by outcome. A failed one had no answer.
type LookupCounts struct {
	Total              int    `json:"total"`
	OverSockets        int    `json:"over_sockets"`
	Wrong              int    `json:"wrong"`
	Stale              int    `json:"stale"`
	Failed             int    `json:"failed"`
	MaxAgeMilliseconds int64  `json:"max_age_ms"`
	ExampleError       string `json:"example_error,omitempty"`
}

func (c *LookupCounts) countLookup(age time.Duration, err error) {
	c.Total++
	c.MaxAgeMilliseconds = max(c.MaxAgeMilliseconds, age.Milliseconds())
	switch {
	case err == nil:
		return
	case errors.Is(err, errWrong):
		c.Wrong++
	case errors.Is(err, errStale):
		c.Stale++
	default:
		c.Failed++
	}
	c.ExampleError = err.Error()
}

func (c *LookupCounts) addCounts(other LookupCounts) {
	c.Total += other.Total
	c.OverSockets += other.OverSockets
	c.Wrong += other.Wrong
	c.Stale += other.Stale
	c.Failed += other.Failed
	c.MaxAgeMilliseconds = max(c.MaxAgeMilliseconds, other.MaxAgeMilliseconds)
	c.ExampleError = cmp.Or(c.ExampleError, other.ExampleError)
}

// samples are the measurements of one or more workers.
type samples struct {
	OfferedCount, CertainLaunchCount, EarlyLaunchCount              int
	Acknowledgements, Resolutions, Visibilities, Launches, Regrants []time.Duration
	DeadListing                                                     time.Duration
	LastAcknowledgement                                             time.Duration
	AcknowledgedIndex                                               region.LedgerIndex
	Lookups                                                         LookupCounts
	Cores                                                           float64
	// These are not summed.
	PeakMebibytes, SuspensionCount int
	Traffic                        traffic
}

func sumSamples(parts []samples) (sum samples) {
	for _, part := range parts {
		sum.OfferedCount += part.OfferedCount
		sum.Acknowledgements = append(sum.Acknowledgements, part.Acknowledgements...)
		sum.Resolutions = append(sum.Resolutions, part.Resolutions...)
		sum.Visibilities = append(sum.Visibilities, part.Visibilities...)
		sum.DeadListing, sum.Regrants = max(sum.DeadListing, part.DeadListing), append(sum.Regrants, part.Regrants...)
		sum.LastAcknowledgement = max(sum.LastAcknowledgement, part.LastAcknowledgement)
		sum.AcknowledgedIndex = max(sum.AcknowledgedIndex, part.AcknowledgedIndex)
		sum.Lookups.addCounts(part.Lookups)
		sum.Launches = append(sum.Launches, part.Launches...)
		sum.CertainLaunchCount += part.CertainLaunchCount
		sum.EarlyLaunchCount += part.EarlyLaunchCount
		sum.Cores += part.Cores
	}
	return sum
}
