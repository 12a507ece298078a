package protocolsim

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// packetHeaderBytes stands for the TLS, TCP and IP headers of a message.
	packetHeaderBytes = 80
	// witnessMessageBytes is about the size of a witness's request and of its reply.
	witnessMessageBytes = 40
	// maxQueueDelay is the buffer of a link. A message that would wait longer is dropped.
	maxQueueDelay = 2 * time.Second
)

// linkQueue is one direction of a host's link. It is a FIFO queue, so it ignores the priority of packets.
type linkQueue struct {
	// Other traffic leaves bytesPerSecond, and keeps the queue standingDelay long, until limitedUntil. Otherwise the bandwidth is unlimited.
	bytesPerSecond int
	standingDelay  time.Duration
	limitedUntil   clock.Instant
	idleTime       clock.Instant // when the last queued message has passed
}

// passLink returns how long a message that enters queue now takes to leave it.
func (s *simulation) passLink(queue *linkQueue, byteCount int) (delay time.Duration, isDropped bool) {
	if s.now >= queue.limitedUntil {
		return 0, false
	}
	if queue.idleTime.Sub(s.now) > maxQueueDelay {
		s.result.Counts["message dropped by a full link"]++
		return 0, true
	}
	queue.idleTime = max(queue.idleTime, s.now).Add(time.Duration(byteCount+packetHeaderBytes) * time.Second / time.Duration(queue.bytesPerSecond))
	delay = queue.idleTime.Sub(s.now) + queue.standingDelay
	s.extendFaults(delay)
	return delay, false
}

// computeHandshakeDelay returns how long standing queues delay the two round trips of TCP and TLS.
func (s *simulation) computeHandshakeDelay(client, server *host) (delay time.Duration) {
	for _, queue := range []linkQueue{client.egress, server.ingress, server.egress, client.ingress} {
		if s.now < queue.limitedUntil {
			delay += 2 * queue.standingDelay
		}
	}
	return delay
}

// saturateLink leaves one or both directions of a host's link from far less to a little more than its messages need.
func (s *simulation) saturateLink(target *host, duration time.Duration) {
	for _, queue := range drawOne(s.random, []*linkQueue{&target.egress}, []*linkQueue{&target.ingress}, []*linkQueue{&target.egress, &target.ingress}) {
		queue.bytesPerSecond, queue.limitedUntil = 500<<s.random.IntN(7), max(queue.limitedUntil, s.now.Add(duration))
		queue.standingDelay = drawOne(s.random, 0, 50*time.Millisecond, 300*time.Millisecond)
	}
}
