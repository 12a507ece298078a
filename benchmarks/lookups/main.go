// Command lookups loads one discovery endpoint with skewed names and checks every answer. It finds
// the highest rate in a closed loop, and then the latency at half that rate in an open loop.
// compare.sh runs it against Lumen, CoreDNS and Consul.
package main

import (
	"cmp"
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
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/column"
)

const (
	warmupTimeout = 2 * time.Minute
	replyTimeout  = 5 * time.Second
)

// load is one endpoint and the lookups to send it.
type load struct {
	protocol        string
	endpoint        netip.AddrPort
	services        []service
	generators      []*generator
	connectionCount int
	duration        time.Duration
	profilePath     string
}

func main() {
	var l load
	flag.StringVar(&l.protocol, "protocol", "dns", "dns, lumen, consul or echo")
	servesEcho := flag.Bool("serve", false, "run the server of the protocol echo")
	flag.TextVar(&l.endpoint, "endpoint", netip.MustParseAddrPort("127.0.0.1:7453"), "IPv4 ADDRESS:PORT of the server")
	generatorCount := flag.Int("generators", min(10, runtime.NumCPU()), "cores that send lookups")
	flag.IntVar(&l.connectionCount, "connections", 12, "sockets of each generator, each with one lookup in flight")
	flag.DurationVar(&l.duration, "duration", 3*time.Second, "length of each of the two phases")
	flag.StringVar(&l.profilePath, "profile", "", "output `file` for a perf profile of the saturated server")
	instancesPath := flag.String("instances", "", "CSV file of the expected answers: service,machine,address,port")
	processID := flag.Int("pid", 0, "process ID of the server, for its CPU time")
	flag.Parse()
	if *servesEcho {
		log.Fatal(serveEcho(l.endpoint))
	}
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		log.Fatal(err)
	}
	for core := 0; len(l.generators) < min(*generatorCount, cores.Count()); core++ {
		if cores.IsSet(core) {
			l.generators = append(l.generators, newGenerator(core))
		}
	}

	var err error
	if l.services, err = readServices(*instancesPath, l.protocol); err != nil {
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
	rate := float64(len(saturated)) / l.duration.Seconds()
	paced, err := l.measureLatencies(rate / 2)
	if err != nil {
		return err
	}
	var stalled time.Duration
	for _, g := range l.generators {
		stalled += g.stalled
	}
	fmt.Printf("%7.0f/s %6.1f CPU-us; at half: p50 %.2f p99 %.2f ms, generator stalled %.1f%%\n",
		rate, (after.CPUTime()-before.CPUTime())*1e6/float64(len(saturated)),
		getPercentileMilliseconds(paced, 50), getPercentileMilliseconds(paced, 99),
		100*stalled.Seconds()/l.duration.Seconds()/float64(len(l.generators)))
	return nil
}

// checkAllServices also fills the server's caches.
func (l load) checkAllServices() error {
	socket, err := l.dialServer()
	if err != nil {
		return err
	}
	defer socket.Close()
	for _, expected := range l.services {
		var reply []byte
		_, err = socket.Write(expected.request)
		if err == nil {
			reply, err = l.appendReply(nil, socket)
		}
		if err = cmp.Or(err, checkReply(l.protocol, &expected, reply)); err != nil {
			return err
		}
	}
	return nil
}

// measureLatencies divides rate among the generators, checks their replies, and returns the sorted latencies.
func (l load) measureLatencies(rate float64) (latencies []time.Duration, err error) {
	for _, step := range []func(*generator) error{
		func(g *generator) error { return g.sendLookups(l, rate/float64(len(l.generators))) },
		func(g *generator) error { return g.checkReplies(l) },
	} {
		var group errgroup.Group
		for _, g := range l.generators {
			group.Go(func() error { return step(g) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	for _, g := range l.generators {
		latencies = append(latencies, column.Map(g.samples, func(s sample) time.Duration { return s.latency })...)
	}
	slices.Sort(latencies)
	debug.FreeOSMemory() // so that the runtime is idle in the next phase
	return latencies, nil
}

func getPercentileMilliseconds(sorted []time.Duration, percent int) float64 {
	return sorted[len(sorted)*percent/100].Seconds() * 1e3
}
