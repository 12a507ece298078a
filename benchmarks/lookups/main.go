// Command lookups loads one discovery endpoint with skewed names and checks every answer. It finds
// the highest rate in a closed loop, and then the latency at half that rate in an open loop.
// compare.sh runs it against Lumen, CoreDNS and Consul.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

const (
	zipfExponent  = 1.1
	warmupTimeout = 2 * time.Minute
	heapBytes     = 1 << 30
	replyTimeout  = 5 * time.Second
)

// load is one endpoint and the lookups to send it.
type load struct {
	protocol        string
	endpoint        netip.AddrPort
	services        []service
	connectionCount int
	duration        time.Duration
}

func main() {
	var l load
	flag.StringVar(&l.protocol, "protocol", "dns", "dns, lumen or consul")
	flag.TextVar(&l.endpoint, "endpoint", netip.MustParseAddrPort("127.0.0.1:7453"), "IPv4 ADDRESS:PORT of the server")
	flag.IntVar(&l.connectionCount, "connections", max(1, runtime.NumCPU()-4), "sockets, each with a core and one lookup in flight")
	flag.DurationVar(&l.duration, "duration", 3*time.Second, "length of each of the two phases")
	instancesPath := flag.String("instances", "", "CSV file of the expected answers: service,machine,address,port")
	processID := flag.Int("pid", 0, "process ID of the server, for its CPU time")
	flag.Parse()
	// The generator's own pauses would count as latency.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(heapBytes)

	var err error
	if l.services, err = readServices(*instancesPath); err != nil {
		log.Fatal(err)
	}
	if err := l.printMeasurement(*processID); err != nil {
		log.Fatal(err)
	}
}

func (l load) printMeasurement(processID int) error {
	server, err := procfs.NewProc(processID)
	if err != nil {
		return err
	}
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := l.checkAllServices(); err == nil {
			break
		} else if time.Since(start) > warmupTimeout {
			return err
		}
	}
	warmup := l
	warmup.duration /= 3
	if _, err := warmup.measureLatencies(0); err != nil {
		return err
	}
	before, err := server.Stat()
	if err != nil {
		return err
	}
	saturated, err := l.measureLatencies(0)
	if err != nil {
		return err
	}
	after, err := server.Stat()
	if err != nil {
		return err
	}
	rate := float64(len(saturated)) / l.duration.Seconds()
	paced, err := l.measureLatencies(rate / 2)
	if err != nil {
		return err
	}
	fmt.Printf("%7.0f/s %6.1f CPU-us; at half: p50 %.2f p99 %.2f ms\n", rate, (after.CPUTime()-before.CPUTime())*1e6/float64(len(saturated)),
		paced[len(paced)/2].Seconds()*1e3, paced[len(paced)*99/100].Seconds()*1e3)
	return nil
}

// checkAllServices also fills the server's caches.
func (l load) checkAllServices() error {
	client, err := dialServer(l.protocol, l.endpoint, replyTimeout)
	if err != nil {
		return err
	}
	defer client.Close()
	for _, expected := range l.services {
		if _, err := client.checkLookup(expected); err != nil {
			return err
		}
	}
	return nil
}

// measureLatencies returns the sorted latencies of Poisson arrivals at rate per second, each from
// its scheduled time. With a rate of 0, each connection sends as soon as it has its last answer.
func (l load) measureLatencies(rate float64) ([]time.Duration, error) {
	latencies := make([][]time.Duration, l.connectionCount)
	runtime.GC()
	var group errgroup.Group
	for i := range latencies {
		group.Go(func() error {
			client, err := dialServer(l.protocol, l.endpoint, l.duration+replyTimeout)
			if err != nil {
				return err
			}
			defer client.Close()
			ranks := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), zipfExponent, 1, uint64(len(l.services)-1))
			scheduled := time.Now()
			for end := scheduled.Add(l.duration); scheduled.Before(end); {
				if rate == 0 {
					scheduled = time.Now()
				} else {
					scheduled = scheduled.Add(time.Duration(rand.ExpFloat64() * float64(l.connectionCount) / rate * float64(time.Second)))
					spinUntil(scheduled)
				}
				received, err := client.checkLookup(l.services[ranks.Uint64()])
				if err != nil {
					return err
				}
				latencies[i] = append(latencies[i], received.Sub(scheduled))
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Sorted(slices.Values(slices.Concat(latencies...))), err
}

// spinUntil avoids time.Sleep, which an idle runtime rounds up to a millisecond.
func spinUntil(deadline time.Time) {
	for time.Until(deadline) > 0 {
		continue
	}
}
