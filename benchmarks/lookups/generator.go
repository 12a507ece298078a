package main

import (
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const zipfExponent = 1.1

// generator occupies one core. During a phase it only stores the replies, in memory that it has
// already touched: decoding, page faults and collections would count as the server's latency.
type generator struct {
	core    int
	samples []sample
	replies []byte
	stalled time.Duration // the sum of its own pauses above 1 ms
}

type sample struct {
	serviceIndex, replyEnd int
	latency                time.Duration // from the lookup's scheduled start
}

func newGenerator(core int) *generator {
	return &generator{core: core, samples: slices.Repeat([]sample{{}}, 1<<18), replies: slices.Repeat([]byte{0}, 128<<20)}
}

// connection has at most one lookup in flight.
type connection struct {
	pollingSocket
	serviceIndex int
	scheduled    time.Time
}

func (l load) dialServer() (pollingSocket, error) {
	socketType := unix.SOCK_STREAM
	if usesUDP(l.protocol) {
		socketType = unix.SOCK_DGRAM
	}
	return dialPollingSocket(socketType, l.endpoint, l.duration+replyTimeout)
}

func (l load) appendReply(replies []byte, socket pollingSocket) ([]byte, error) {
	const readBytes = 64 << 10
	for start := len(replies); ; {
		replies = slices.Grow(replies, readBytes)
		length, err := socket.Read(replies[len(replies):][:readBytes])
		replies = replies[:len(replies)+length]
		if err != nil || usesUDP(l.protocol) || isResponseComplete(replies[start:]) {
			return replies, err
		}
	}
}

// sendLookups offers Poisson arrivals at rate per second, each on a free connection. With a rate of
// 0, each connection sends as soon as it has its last answer.
func (g *generator) sendLookups(l load, rate float64) (err error) {
	// Two generators that wake on one core would take turns, of several milliseconds each.
	runtime.LockOSThread()
	var cores unix.CPUSet
	cores.Set(g.core)
	if err := unix.SchedSetaffinity(0, &cores); err != nil {
		return err
	}
	g.samples, g.replies, g.stalled = g.samples[:0], g.replies[:0], 0
	connections, events := make([]connection, l.connectionCount), make([]unix.PollFd, l.connectionCount)
	var free []*connection
	for i := range connections {
		if connections[i].pollingSocket, err = l.dialServer(); err != nil {
			return err
		}
		defer connections[i].Close()
		events[i], free = connections[i].getPollEvent(), append(free, &connections[i])
	}
	ranks := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), zipfExponent, 1, uint64(len(l.services)-1))
	next := time.Now()
	for now, end := next, next.Add(l.duration); next.Before(end) || len(free) < len(connections); {
		if pause := time.Since(now); pause > time.Millisecond {
			g.stalled += pause
		}
		now = time.Now()
		if now.Sub(end) > replyTimeout {
			return os.ErrDeadlineExceeded
		}
		if rate == 0 {
			next = now
		}
		for ; len(free) > 0 && !next.After(now) && next.Before(end); free = slices.Delete(free, 0, 1) {
			free[0].scheduled, free[0].serviceIndex = next, int(ranks.Uint64())
			if _, err := free[0].Write(l.services[free[0].serviceIndex].request); err != nil {
				return err
			}
			if rate > 0 {
				next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
			}
		}
		if readyCount, _ := unix.Poll(events, 0); readyCount <= 0 {
			continue
		}
		for i, c := range connections {
			if events[i].Revents == 0 {
				continue
			}
			if g.replies, err = l.appendReply(g.replies, c.pollingSocket); err != nil {
				return err
			}
			g.samples, free = append(g.samples, sample{c.serviceIndex, len(g.replies), time.Since(c.scheduled)}), append(free, &connections[i])
		}
	}
	return nil
}

func (g *generator) checkReplies(l load) error {
	start := 0
	for _, s := range g.samples {
		if err := checkReply(l.protocol, &l.services[s.serviceIndex], g.replies[start:s.replyEnd]); err != nil {
			return err
		}
		start = s.replyEnd
	}
	return nil
}
