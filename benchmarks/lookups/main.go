// Command lookups loads one discovery endpoint with skewed names and checks every answer. It finds
// the highest rate in a closed loop, and then the latency at half that rate in an open loop.
// compare.sh runs it against Lumen, CoreDNS and Consul.
package main

import (
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

const (
	warmupTimeout = 2 * time.Minute
	heapBytes     = 4 << 30
	replyTimeout  = 5 * time.Second
)

// load is one endpoint and the lookups to send it.
type load struct {
	protocol        string
	endpoint        netip.AddrPort
	services        []service
	generatorCount  int
	connectionCount int
	duration        time.Duration
	profilePath     string
}

func main() {
	var l load
	flag.StringVar(&l.protocol, "protocol", "dns", "dns, lumen or consul")
	flag.TextVar(&l.endpoint, "endpoint", netip.MustParseAddrPort("127.0.0.1:7453"), "IPv4 ADDRESS:PORT of the server")
	flag.IntVar(&l.generatorCount, "generators", min(10, runtime.NumCPU()), "cores that send lookups")
	flag.IntVar(&l.connectionCount, "connections", 12, "sockets of each generator, each with one lookup in flight")
	flag.DurationVar(&l.duration, "duration", 3*time.Second, "length of each of the two phases")
	flag.StringVar(&l.profilePath, "profile", "", "output `file` for a perf profile of the saturated server")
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
	if l.profilePath != "" {
		profiler := exec.Command("perf", "record", "--quiet", "-g", "--event", "cpu-clock", "--pid", fmt.Sprint(processID),
			"--output", l.profilePath, "sleep", fmt.Sprint(warmup.duration.Seconds()))
		if err := profiler.Start(); err != nil {
			return err
		}
		defer profiler.Wait() //nolint:errcheck // The profile is optional.
		warmup.duration += time.Second
	}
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
	rate := float64(len(saturated.latencies)) / l.duration.Seconds()
	paced, err := l.measureLatencies(rate / 2)
	if err != nil {
		return err
	}
	fmt.Printf("%7.0f/s %6.1f CPU-us; at half: p50 %.2f p99 %.2f ms, generator stalled %.1f%%\n",
		rate, (after.CPUTime()-before.CPUTime())*1e6/float64(len(saturated.latencies)),
		getPercentileMilliseconds(paced.latencies, 50), getPercentileMilliseconds(paced.latencies, 99),
		100*paced.stalled.Seconds()/l.duration.Seconds()/float64(l.generatorCount))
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
		if err := client.sendLookup(expected); err != nil {
			return err
		}
		if err := client.checkReply(); err != nil {
			return err
		}
	}
	return nil
}

// measureLatencies divides rate among the generators, and returns their sorted samples.
func (l load) measureLatencies(rate float64) (merged samples, err error) {
	results := make([]samples, l.generatorCount)
	runtime.GC()
	var group errgroup.Group
	for i := range results {
		group.Go(func() (err error) {
			results[i], err = l.generateLookups(rate / float64(l.generatorCount))
			return err
		})
	}
	err = group.Wait()
	for _, result := range results {
		merged = samples{append(merged.latencies, result.latencies...), merged.stalled + result.stalled}
	}
	slices.Sort(merged.latencies)
	return merged, err
}

func getPercentileMilliseconds(sorted []time.Duration, percent int) float64 {
	return sorted[len(sorted)*percent/100].Seconds() * 1e3
}
