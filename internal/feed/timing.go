package feed

import "time"

// The streams derive their intervals from the default silence after which a machine is suspended.
const (
	// MachineTimeout is that default.
	MachineTimeout = 4 * time.Second
	// HeartbeatInterval separates an agent's heartbeats, and a relay's probes of the ledger nodes that it does not use.
	// A reply that takes longer counts as missing.
	HeartbeatInterval = MachineTimeout / 4
	// BurstInterval separates a relay's heartbeats, and the instants at which it asks those of its agents to arrive. Waking
	// an idle process costs several times as much as a heartbeat (journal/overload.md). The timeouts allow for a delay of this length.
	BurstInterval = HeartbeatInterval / 4
	// silenceTimeout ends the trust in a stream. It leaves the other half of MachineTimeout for a heartbeat to take another path.
	silenceTimeout = MachineTimeout / 2
	// MaxDelay bounds every interval that grows with lateness, with repetitions or with the region.
	MaxDelay = 10 * HeartbeatInterval
	// IdleTimeout ends a connection without a stream, or without replies. It is long because a subscriber that searches again and
	// again must not add the handshakes that make replies later. The kernel ends the connection to a dead peer much sooner.
	IdleTimeout = 3 * MaxDelay
)

// computeSlack returns how much a timeout grows at a lateness, because a search triples the work of whatever is overloaded.
func computeSlack(lateness time.Duration) time.Duration {
	const slackFactor = 8
	return min(slackFactor*lateness, MaxDelay)
}
