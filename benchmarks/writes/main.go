// Command writes offers ready records to etcd or Consul in an open loop, as lumen bench does to Lumen.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	serviceCount = 18_000
	// drainTimeout bounds the wait for acknowledgements after the last record.
	drainTimeout = 3 * time.Second
)

// recordValue is a generation and a phase, which is all that Lumen stores for a report.
var recordValue = []byte{1, 4}

type store interface {
	// putRecords returns once one transaction with all keys is durable on a quorum.
	putRecords(ctx context.Context, keys []string) error
	countRecords(ctx context.Context, prefix string) (int, error)
}

var (
	system      = flag.String("system", "etcd", "etcd or consul")
	endpoint    = flag.String("endpoint", "", "the leader's ADDRESS:PORT")
	rate        = flag.Float64("rate", 10_000, "records offered per second")
	duration    = flag.Duration("duration", 5*time.Second, "time for which load is offered")
	batchSize   = flag.Int("batch", 64, "records per transaction")
	maxInFlight = flag.Int("in-flight", 256, "limit of concurrent transactions")
)

func main() {
	flag.Parse()
	connect, isKnown := map[string]func(string) (store, error){"etcd": connectEtcd, "consul": connectConsul}[*system]
	if !isKnown || *endpoint == "" || *rate < 1 || *duration <= 0 || *batchSize < 1 || *maxInFlight < 1 {
		log.Fatal("expected -system etcd or consul, an -endpoint, and positive numbers")
	}
	target, err := connect(*endpoint)
	if err == nil {
		err = measureLoad(target)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func getScheduledOffset(position int) time.Duration {
	return time.Duration(float64(position) / *rate * float64(time.Second))
}

// measureLoad times each record from its scheduled time, so waiting for a batch or a slot counts.
func measureLoad(target store) error {
	prefix := fmt.Sprintf("%06x/", rand.N(1<<24))
	keys := make([]string, int(*rate*duration.Seconds()))
	for position, id := range rand.Perm(len(keys)) {
		keys[position] = fmt.Sprintf("%s%d/%d", prefix, id%serviceCount, id/serviceCount)
	}
	ctx, cancel := context.WithTimeout(context.Background(), *duration+drainTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(*maxInFlight)
	var mutex sync.Mutex
	latencies, startTime := make([]time.Duration, 0, len(keys)), time.Now()
	for first := 0; first < len(keys); first += *batchSize {
		end := min(first+*batchSize, len(keys))
		time.Sleep(getScheduledOffset(end-1) - time.Since(startTime))
		group.Go(func() error {
			err := target.putRecords(ctx, keys[first:end])
			offset := time.Since(startTime)
			mutex.Lock()
			defer mutex.Unlock()
			for position := first; position < end && err == nil; position++ {
				latencies = append(latencies, offset-getScheduledOffset(position))
			}
			return err
		})
	}
	err := group.Wait()
	fmt.Printf("%s batch %d: offered %.0f/s, acknowledged %.0f/s", *system, *batchSize, *rate, float64(len(latencies))/time.Since(startTime).Seconds())
	if err != nil || len(latencies) == 0 {
		fmt.Printf(", %d missing\n", len(keys)-len(latencies))
		return err
	}
	slices.Sort(latencies)
	fmt.Printf(", p99 %.1f ms\n", latencies[(len(latencies)*99-1)/100].Seconds()*1000)
	storedCount, err := target.countRecords(context.Background(), prefix)
	if err == nil && storedCount != len(keys) {
		err = fmt.Errorf("%s holds %d records, expected %d", *system, storedCount, len(keys))
	}
	return err
}
