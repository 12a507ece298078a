package protocolsim

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
)

// maxLongDelay exceeds most faults, so a delayed message may reach a later process or boot.
const maxLongDelay = 20 * time.Second

// sendMessage adds an effect to sender. receive then runs any number of times, on whichever process
// the recipient has at each arrival. If the recipient is booted without a process, refused runs on
// sender instead, unless it is nil.
func (s *simulation) sendMessage(sender *process, recipient *host, byteCount int, receive, refused input) {
	isBlocked := func() bool { return sender.host.blockCounts[recipient] > 0 }
	deliver := func() {
		switch {
		case isBlocked():
		case recipient.process != nil:
			s.submitInput(recipient.process, receive)
		case recipient.isBooted && refused != nil:
			s.submitInput(sender, refused)
		}
	}
	sender.addEffect(func() {
		if isBlocked() || s.drawNetworkFault("lost message", s.settings.lossRate) {
			return
		}
		egressDelay, isDroppedAtSender := s.passLink(&sender.host.egress, byteCount)
		ingressDelay, isDroppedAtRecipient := s.passLink(&recipient.ingress, byteCount)
		if isDroppedAtSender || isDroppedAtRecipient {
			return
		}
		delay := max(egressDelay, ingressDelay) + s.random.drawDuration(s.settings.maxLatency) + max(0, recipient.heldUntil.Sub(s.now))
		if s.drawNetworkFault("delayed message", s.settings.longDelayRate) {
			delay += s.drawLongDelay()
		}
		s.scheduleAction(delay, deliver)
		if s.drawNetworkFault("duplicated message", s.settings.duplicateRate) {
			s.scheduleAction(delay+s.drawLongDelay(), deliver)
		}
	})
}

func (s *simulation) drawNetworkFault(name string, rate float64) bool {
	occurs := s.isInFaultPhase() && s.random.drawChance(rate)
	if occurs {
		s.result.Counts[name]++
	}
	return occurs
}

func (s *simulation) drawLongDelay() time.Duration {
	delay := s.random.drawDuration(drawOne(s.random, 100*time.Millisecond, 2*time.Second, maxLongDelay))
	s.extendFaults(delay)
	return delay
}

// noteRequestDelivery tells the checker of a request that a fault has delayed.
func (s *simulation) noteRequestDelivery(sendTime clock.Instant) {
	if s.now.Sub(sendTime) > s.settings.maxLatency {
		s.recordEvent(history.Event{Kind: history.MessageDelayed})
	}
}

// blockLink drops the messages from sender to recipient for duration, those in flight included.
func (s *simulation) blockLink(sender, recipient *host, duration time.Duration) {
	sender.blockCounts[recipient]++
	s.scheduleFaultStep(duration, func() { sender.blockCounts[recipient]-- })
}

func (s *simulation) isInFaultPhase() bool { return s.now < clock.Instant(s.settings.faultPhase) }
