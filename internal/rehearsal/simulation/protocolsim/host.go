package protocolsim

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// maxDrift is the largest rate error of a clock, which is also the limit of Linux's frequency adjustment.
const maxDrift = 500e-6

// host is the computer of a ledger node or of an agent.
type host struct {
	name   string
	domain region.DomainID
	// Exactly one of node and machine is set.
	node    *node
	machine *machine

	isBooted                 bool
	powerCutCount, killCount int      // of the active faults
	process                  *process // nil while none runs

	bootTime    clock.Instant
	clockOffset time.Duration
	drift       float64

	health diskHealth

	blockCounts     map[*host]int // by recipient: the active partitions
	heldUntil       clock.Instant // incoming messages wait in a buffer until then
	egress, ingress linkQueue
}

func (s *simulation) addHost(name string, domain region.DomainID) *host {
	added := &host{name: name, domain: domain, blockCounts: map[*host]int{}}
	s.hosts = append(s.hosts, added)
	return added
}

// readClock returns the host's CLOCK_BOOTTIME.
func (s *simulation) readClock(h *host) clock.Instant {
	elapsed := s.now.Sub(h.bootTime)
	return clock.Instant(h.clockOffset + elapsed + time.Duration(float64(elapsed)*h.drift))
}

// reconcileHost boots, powers off, starts or ends whatever the active faults require.
func (s *simulation) reconcileHost(h *host) {
	hasPower := h.powerCutCount == 0
	mayRun := hasPower && h.killCount == 0
	if !mayRun {
		h.process = nil
		s.noteProcessEnd()
	}
	if h.isBooted != hasPower {
		h.isBooted = hasPower
		h.bootTime, h.clockOffset, h.drift = s.now, s.random.drawDuration(30*time.Second), maxDrift*(2*s.random.Float64()-1)
		if h.machine != nil {
			s.switchMachinePower(h.machine)
		}
	}
	if mayRun && h.process == nil {
		h.process = &process{host: h, timerDeadline: clock.Never}
		if h.node != nil {
			s.startNode(h.node)
		} else {
			s.startAgent(h.machine)
		}
		s.requestFlush(h.process)
	}
}

// recordHostEvent records an event of nodeKind or machineKind, according to the host.
func (s *simulation) recordHostEvent(h *host, nodeKind, machineKind history.Kind, detail string) {
	if h.node != nil {
		s.recordEvent(history.Event{Kind: nodeKind, Node: h.node.id, Detail: detail})
	} else {
		s.recordEvent(history.Event{Kind: machineKind, Machine: h.machine.id, Detail: detail})
	}
}
