package hostrecord

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// The discovery clients send up to 200 lookups a second in all.
	clientCount    = 4
	clientInterval = 20 * time.Millisecond
	clientWait     = 100 * time.Millisecond
	clientTimeout  = 500 * time.Millisecond
	zipfExponent   = 1.2
	// maxRecordedInstances keeps a lookup's event within one message.
	maxRecordedInstances = 512
)

// LookupClient sends and records discovery requests.
type LookupClient struct {
	plan       *plan.Plan
	record     history.Recorder
	address    netip.Addr // if valid, it replaces that of each machine
	http       *http.Client
	cancelLoad context.CancelFunc
	goroutines sync.WaitGroup
}

// NewLookupClient returns a client for the agents of compiled, which passes each result to record.
func NewLookupClient(compiled *plan.Plan, record history.Recorder) *LookupClient {
	return &LookupClient{plan: compiled, record: record, http: &http.Client{Transport: &http.Transport{MaxIdleConns: 128}}, cancelLoad: func() {}}
}

// StartLoad starts the clients that ask random agents.
func (c *LookupClient) StartLoad() {
	var ctx context.Context
	ctx, c.cancelLoad = context.WithCancel(context.Background())
	for seed := range uint64(clientCount) {
		c.goroutines.Go(func() { c.sendLoad(ctx, seed, clientInterval, 0, len(c.plan.Machines)) })
	}
}

// sendLoad asks the agents of a range of machines, until ctx ends, for names with a Zipf distribution,
// in which the services with the most dependents rank first.
func (c *LookupClient) sendLoad(ctx context.Context, seed uint64, interval time.Duration, firstMachine region.MachineID, machineCount int) {
	if len(c.plan.Services) == 0 || machineCount == 0 {
		return
	}
	ranking := make([]region.ServiceID, len(c.plan.Services))
	for id := range ranking {
		ranking[id] = region.ServiceID(id)
	}
	slices.SortStableFunc(ranking, func(a, b region.ServiceID) int {
		return cmp.Compare(len(c.plan.Services[b].Dependents), len(c.plan.Services[a].Dependents))
	})
	random := rand.New(rand.NewPCG(seed, 0))
	ranks := rand.NewZipf(random, zipfExponent, 1, uint64(len(ranking)-1))
	for clock.Sleep(ctx, interval) {
		requestCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), clientTimeout) // the end of the run is no failure
		c.LookUp(requestCtx, firstMachine+region.MachineID(random.IntN(machineCount)), ranking[ranks.Uint64()], clientWait)
		cancel()
	}
}

// StopLoad ends the clients of StartLoad, if there are any, and waits for their last results.
func (c *LookupClient) StopLoad() {
	c.cancelLoad()
	c.goroutines.Wait()
	c.http.CloseIdleConnections()
}

// LookUp asks the agent of machine for up to 512 ready instances of service, lets it wait for a
// fresh view, and records the result for the checker. The status code is 0 if no response came.
func (c *LookupClient) LookUp(ctx context.Context, machine region.MachineID, service region.ServiceID, wait time.Duration) (*history.Lookup, int) {
	sendTime := clock.Now()
	statusCode, body, err := c.sendRequest(ctx, fmt.Sprintf("http://%s:%d/v1/services/%s?limit=%d&wait=%dms",
		cmp.Or(c.address, c.plan.Machines[machine].Address), discovery.DefaultHTTPPort, c.plan.Services[service].Name, maxRecordedInstances, wait.Milliseconds()))
	event := history.Event{Kind: history.LookupCompleted, Machine: machine, Service: service}
	if err != nil || statusCode != http.StatusOK { // a failure is a result: agents are often down
		event.Detail, body = classifyFailure(body, err), nil
	}
	event.Lookup = ParseAnswer(sendTime, body)
	c.record(event)
	return event.Lookup, statusCode
}

func (c *LookupClient) sendRequest(ctx context.Context, url string) (statusCode int, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// classifyFailure returns the key of a failed lookup in timing.Summary.FailedLookups.
func classifyFailure(body []byte, err error) string {
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return "client_timeout"
	case err != nil:
		return "connection_error"
	case bytes.Contains(body, []byte("is suspended")):
		return "records_suspended"
	case bytes.Contains(body, []byte("no fresh view")):
		return "stale_view"
	default:
		return "other"
	}
}

// ParseAnswer decodes the response to a lookup. It takes an empty or truncated body as no answer.
func ParseAnswer(sendTime clock.Instant, body []byte) *history.Lookup {
	var answer struct {
		LedgerIndex     region.LedgerIndex `json:"ledger_index"`
		AgeMilliseconds int64              `json:"age_ms"`
		ReadyCount      int                `json:"ready_count"`
		Instances       []struct {
			Index region.InstanceIndex `json:"index"`
		} `json:"instances"`
	}
	if json.Unmarshal(body, &answer) != nil {
		return &history.Lookup{SendTime: sendTime}
	}
	lookup := &history.Lookup{
		SendTime: sendTime, Answered: true, LedgerIndex: answer.LedgerIndex,
		Age: time.Duration(answer.AgeMilliseconds) * time.Millisecond, ReadyCount: answer.ReadyCount,
	}
	for _, instance := range answer.Instances {
		lookup.Instances = append(lookup.Instances, instance.Index)
	}
	return lookup
}
