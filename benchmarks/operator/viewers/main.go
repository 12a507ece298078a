// Viewers acts as operators who watch the dashboard of a running cluster. Each has its own proxy and connections,
// as lumen ui gives it, and sends the page's requests at the page's intervals. It needs no browser.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/server/dashboard"
)

// pollIntervals repeats internal/server/dashboard/assets/page.js.
var pollIntervals = map[string]time.Duration{
	"v1/status": 2 * time.Second, "v1/timeline?power=false": 4 * time.Second, "v1/timeline?samples=30": 10 * time.Second,
	"v1/critical-path": 5 * time.Second, "v1/events?limit=200": 5 * time.Second, "v1/cycles": 30 * time.Second,
}

const domainInterval, explanationInterval = 4 * time.Second, 3 * time.Second

type measurement struct {
	latencies              []time.Duration
	failureCount, maxBytes int
}

// results is safe for concurrent use.
type results struct {
	mutex   sync.Mutex
	byName  map[string]*measurement
	answers map[string]json.RawMessage // the latest, by name
}

func (r *results) addResult(name string, startTime time.Time, body []byte, isSuccess bool) {
	latency := time.Since(startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byName[name] == nil {
		r.byName[name] = &measurement{}
	}
	m := r.byName[name]
	m.latencies, m.maxBytes = append(m.latencies, latency), max(m.maxBytes, len(body))
	if !isSuccess {
		m.failureCount++
	} else if strings.HasPrefix(name, "/v1/") {
		r.answers[name] = body
	}
}

func (r *results) printTable() {
	fmt.Printf("%-24s %8s %8s %8s %8s %8s %8s\n", "request", "count", "failed", "p50 ms", "p99 ms", "max ms", "max KiB")
	for _, name := range slices.Sorted(maps.Keys(r.byName)) {
		m := r.byName[name]
		slices.Sort(m.latencies)
		getQuantile := func(quantile float64) float64 {
			return m.latencies[min(int(quantile*float64(len(m.latencies))), len(m.latencies)-1)].Seconds() * 1000
		}
		fmt.Printf("%-24s %8d %8d %8.1f %8.1f %8.1f %8d\n", name, len(m.latencies), m.failureCount, getQuantile(0.5), getQuantile(0.99), getQuantile(1), m.maxBytes>>10)
	}
}

type viewer struct {
	*results
	address string
	http    http.Client
}

// fetchPath returns nil after a failure. Requests that differ only in a parameter's value share a name.
func (v *viewer) fetchPath(path string) (body []byte) {
	startTime := time.Now()
	response, err := v.http.Get(v.address + path)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			body = nil
		}
	}
	name, _, _ := strings.Cut("/"+path, "=")
	v.addResult(name, startTime, body, body != nil)
	return body
}

// loadPage returns the paths that the open page polls. A load without current data counts as failed.
func (v *viewer) loadPage(viewerIndex int) map[string]time.Duration {
	startTime := time.Now()
	v.fetchPath("")
	var status client.Status
	var group sync.WaitGroup
	for path := range pollIntervals {
		group.Go(func() {
			if body := v.fetchPath(path); path == "v1/status" && json.Unmarshal(body, &status) != nil {
				status.Progress = nil
			}
		})
	}
	group.Wait()
	v.addResult("page load", startTime, nil, status.Progress != nil)

	intervals := maps.Clone(pollIntervals)
	if progress := status.Progress; progress != nil && len(progress.Domains) > 0 {
		domain := progress.Domains[viewerIndex%len(progress.Domains)].Name
		target := "domain/" + domain
		if len(progress.Unserved) > 0 {
			target = "service/" + progress.Unserved[viewerIndex%len(progress.Unserved)].Name
		}
		intervals["v1/timeline?domain="+url.QueryEscape(domain)], intervals["v1/explain?target="+url.QueryEscape(target)] = domainInterval, explanationInterval
	}
	return intervals
}

func (v *viewer) watchPage(ctx context.Context, viewerIndex int, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var group sync.WaitGroup
	for path, interval := range v.loadPage(viewerIndex) {
		group.Go(func() {
			for waitFor(ctx, interval) {
				v.fetchPath(path)
			}
		})
	}
	group.Wait()
}

// waitFor returns false if ctx ends first.
func waitFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func main() {
	configPath := flag.String("config", os.Getenv("LUMEN_CONFIG"), "the cluster's operator.yaml")
	viewerCount := flag.Int("viewers", 20, "number of viewers")
	duration := flag.Duration("duration", time.Minute, "how long to run; SIGINT and SIGTERM end the run earlier")
	reloadInterval := flag.Duration("reload", 30*time.Second, "how often each viewer loads the page")
	savePath := flag.String("save", "", "write the last answers to this `file`, for BenchmarkPageLoad")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	time.AfterFunc(*duration, stop)

	shared := &results{byName: map[string]*measurement{}, answers: map[string]json.RawMessage{}}
	var group sync.WaitGroup
	for index := range *viewerCount {
		operator, err := client.NewOperator(*configPath)
		exitOnError(err)
		proxy, err := dashboard.StartProxy(operator, 0)
		exitOnError(err)
		v := &viewer{shared, proxy.URL, http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 6}, Timeout: 8 * time.Second}}
		group.Go(func() {
			for waitFor(ctx, time.Duration(index)*170*time.Millisecond); ctx.Err() == nil; {
				v.watchPage(ctx, index, *reloadInterval)
			}
		})
	}
	group.Wait()
	shared.printTable()
	if *savePath != "" {
		encoded, err := json.Marshal(shared.answers)
		exitOnError(err)
		exitOnError(os.WriteFile(*savePath, encoded, 0o600))
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
