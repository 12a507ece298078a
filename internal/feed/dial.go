package feed

import (
	"math/rand/v2"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

// ComputeDialDelay returns the delay of an agent's DialPolicy. It keeps the handshakes of a large region from
// sustaining the overload that caused them (journal/full-size-drill.md).
func ComputeDialDelay(machineCount int) time.Duration {
	return min(time.Duration(machineCount)*bootDelayPerMachine, MaxDelay)
}

// Connection is what a driver knows of its connections to one upstream.
type Connection struct {
	HasFailed bool // any of them has
	// These describe the latest one.
	IsConnected, HasUpdate, HasHeardLeader bool
}

// DialPolicy postpones the dials of a route, because a handshake costs as much as hundreds of requests.
type DialPolicy struct {
	// delay is the longest that a dial waits after a node's refusals, or at boot for a relay that has
	// neither failed nor heard a leader. At boot and in an overload a fallback waits twice as long for relays that are merely slow.
	delay          time.Duration
	relayCount     int
	random         *rand.Rand
	dials          []dial // by upstream
	hasHeardLeader bool
	dialTime       clock.Instant
}

type dial struct {
	isInUse    bool
	useTime    clock.Instant // since which routes have kept the upstream
	redialTime clock.Instant
	backoff    Backoff
}

// NewDialPolicy returns a policy that postpones nothing if delay is 0.
func NewDialPolicy(topology Topology, delay time.Duration, seed uint64) *DialPolicy {
	return &DialPolicy{
		delay: delay, dialTime: clock.Never, relayCount: topology.RelayCount, random: rand.New(rand.NewPCG(seed, 0)), dials: make([]dial, topology.RelayCount+topology.NodeCount),
	}
}

// GetDialTime returns the end of the first delay that the last route has met, or clock.Never. Pass it to Subscription.SetDialTime.
func (p *DialPolicy) GetDialTime() clock.Instant { return p.dialTime }

// ChooseRecipients returns the part of route.Send that gets the request now. Call it for every route.
func (p *DialPolicy) ChooseRecipients(now clock.Instant, route Route, getConnection func(UpstreamIndex) Connection) (recipients UpstreamSet) {
	for index := range UpstreamIndex(len(p.dials)) {
		p.hasHeardLeader = p.hasHeardLeader || route.IsPastBoot || getConnection(index).HasHeardLeader
	}
	isAttemptPending, hasSlowRelay := false, false
	p.dialTime = clock.Never
	for index := range UpstreamIndex(len(p.dials)) {
		current := &p.dials[index]
		current.isInUse = current.isInUse && route.Keep.Contains(index)
		if !route.Send.Contains(index) {
			continue
		}
		if !current.isInUse {
			current.isInUse, current.useTime, current.backoff = true, now, Backoff{}
		}
		isRelay, connection := int(index) < p.relayCount, getConnection(index)
		var delay time.Duration
		switch {
		case isRelay && p.hasHeardLeader && (!route.DialsInTurn || !isAttemptPending): // a failover has no time to try the candidates in turn
		case isRelay && isAttemptPending:
			delay = p.delay
		case isRelay: // a better candidate may be about to listen
			delay = p.delay * time.Duration(index) / 5
		case !isRelay && route.IsFallback && hasSlowRelay && (!p.hasHeardLeader || route.WasSlow):
			delay = 2 * p.delay
		}
		if dialTime := current.useTime.Add(delay); !connection.IsConnected && now < max(dialTime, current.redialTime) {
			if now < dialTime {
				p.dialTime = min(p.dialTime, dialTime)
			}
			hasSlowRelay = hasSlowRelay || isRelay
			continue
		}
		recipients |= 1 << index
		if !isRelay {
			p.updateRedialTime(now, current, connection)
		} else if connection.IsConnected || !connection.HasFailed {
			hasSlowRelay, isAttemptPending = true, isAttemptPending || !connection.HasHeardLeader
		}
	}
	return recipients
}

// updateRedialTime doubles the backoff with each dial of a ledger node that brings no update.
func (p *DialPolicy) updateRedialTime(now clock.Instant, current *dial, connection Connection) {
	switch {
	case connection.HasUpdate:
		current.backoff.EndWait(now)
	case !connection.IsConnected:
		current.backoff.NoteAttempt(now, true)
		limit := min(2*current.backoff.GetInterval(HeartbeatInterval), p.delay) // the mean draw is half of it
		current.redialTime = now.Add(time.Duration(p.random.Int64N(int64(limit) + 1)))
	}
}
