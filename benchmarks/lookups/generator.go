package main

import (
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const zipfExponent = 1.1

type samples struct {
	latencies []time.Duration // from each lookup's scheduled start
	// stalled sums the generator's own pauses above 1 ms, which a busy hypervisor causes.
	stalled time.Duration
}

// generateLookups occupies one core with Poisson arrivals at rate per second, each on a free
// connection. With a rate of 0, each connection sends as soon as it has its last answer.
func (l load) generateLookups(rate float64) (result samples, err error) {
	connections, events := make([]*connection, l.connectionCount), make([]unix.PollFd, l.connectionCount)
	var free []*connection
	for i := range connections {
		if connections[i], err = dialServer(l.protocol, l.endpoint, l.duration+replyTimeout); err != nil {
			return result, err
		}
		defer connections[i].Close()
		events[i], free = connections[i].getPollEvent(), append(free, connections[i])
	}
	ranks := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), zipfExponent, 1, uint64(len(l.services)-1))
	next := time.Now()
	for now, end := next, next.Add(l.duration); next.Before(end) || len(free) < len(connections); {
		if pause := time.Since(now); pause > time.Millisecond {
			result.stalled += pause
		}
		now = time.Now()
		if now.Sub(end) > replyTimeout {
			return result, os.ErrDeadlineExceeded
		}
		if rate == 0 {
			next = now
		}
		for ; len(free) > 0 && !next.After(now) && next.Before(end); free = free[1:] {
			free[0].scheduled = next
			if err := free[0].sendLookup(l.services[ranks.Uint64()]); err != nil {
				return result, err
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
			if err := c.checkReply(); err != nil {
				return result, err
			}
			result.latencies, free = append(result.latencies, c.received.Sub(c.scheduled)), append(free, c)
		}
	}
	return result, nil
}
