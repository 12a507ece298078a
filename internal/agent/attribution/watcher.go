package attribution

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// maxAnswerDelay bounds the time for which an answer waits for a search. A client closes its socket once it has the answer.
	maxAnswerDelay = 50 * time.Millisecond
	// maxPendingSearches bounds the goroutines that wait for their turn.
	maxPendingSearches = 256

	// These are the CPU time of searches in a second, and in a burst. A flood for one service leaves time for the others.
	machineCPUTime, machineBurstTime = 50 * time.Millisecond, 500 * time.Millisecond
	serviceCPUTime, serviceBurstTime = 10 * time.Millisecond, 100 * time.Millisecond
	// searchOverhead stands for the work of other threads, such as that of the core.
	searchOverhead = 50 * time.Microsecond
)

// FindOwnerFunc returns the grant that holds the socket at client, which has sent a request to server. It examines suspects
// first. Without an owner it returns the zero value, and those of suspects that it cannot rule out.
type FindOwnerFunc func(client, server net.Addr, suspects []region.Grant) (owner region.Grant, candidates []region.Grant)

// Client is the sender of a datagram, or of the requests of one connection.
type Client struct {
	Address, ServerAddress net.Addr
	// MayBeForwarder is set for DNS. Without an owner it may then ask for any start, unlike an operator or a monitor that uses HTTP.
	MayBeForwarder bool

	// The mutex of the Watcher guards these.
	isSearching, isSearched bool
	owner                   region.Grant
	candidates              []region.Grant
	reportTimes             map[region.ServiceID]clock.Instant
}

// Watcher turns lookups into Evidence. Its methods are safe for concurrent use.
//
// Invariant: whatever clients send, it delays an answer by at most maxAnswerDelay, and searches use machineCPUTime a second on average.
type Watcher struct {
	repeatInterval time.Duration
	report         func(Evidence)
	machine        atomic.Pointer[machineState]

	searchMutex sync.Mutex // held during a search

	mutex          sync.Mutex
	pendingCount   int
	requestTime    clock.Instant // of the search in progress
	machineBudget  *rate.Limiter // in nanoseconds, like serviceBudgets
	serviceBudgets map[region.ServiceID]*rate.Limiter
}

type machineState struct {
	starts    *Starts
	findOwner FindOwnerFunc
}

// NewWatcher returns a watcher that reports a client's lookups of one service at most once in repeatInterval. report must not block.
func NewWatcher(repeatInterval time.Duration, report func(Evidence)) *Watcher {
	return &Watcher{
		repeatInterval: repeatInterval, report: report,
		machineBudget: rate.NewLimiter(rate.Limit(machineCPUTime), int(machineBurstTime)), serviceBudgets: map[region.ServiceID]*rate.Limiter{},
	}
}

// SetStarts must precede the launch of each of starts.
func (w *Watcher) SetStarts(starts *Starts, findOwner FindOwnerFunc) {
	if current := w.machine.Load(); current == nil || current.starts != starts {
		w.machine.Store(&machineState{starts, findOwner})
	}
}

// IsWatching reports whether a lookup of service, an ID of compiled, may be evidence. A nil Watcher watches nothing.
func (w *Watcher) IsWatching(compiled *plan.Plan, service region.ServiceID) bool {
	return w != nil && w.machine.Load().isWatching(compiled, service)
}

func (m *machineState) isWatching(compiled *plan.Plan, service region.ServiceID) bool {
	return m != nil && m.starts.Plan == compiled && m.starts.HasSuspect(service)
}

// NoteLookup takes a request for a service that is not ready, before its answer. It returns false if a limit has made it skip the request.
func (w *Watcher) NoteLookup(client *Client, compiled *plan.Plan, service region.ServiceID) (isHandled bool) {
	machine := w.machine.Load()
	if !machine.isWatching(compiled, service) {
		return true
	}
	evidence := Evidence{Time: clock.Now(), Starts: machine.starts, Service: service}
	w.mutex.Lock()
	if client.isSearched {
		defer w.mutex.Unlock()
		w.reportEvidence(client, evidence)
		return true
	}
	if client.isSearching || w.pendingCount == maxPendingSearches || !w.hasBudget(service) {
		w.mutex.Unlock()
		return false
	}
	if w.pendingCount == 0 {
		w.requestTime = evidence.Time
	}
	isBehind := evidence.Time.Sub(w.requestTime) > maxAnswerDelay
	client.isSearching = true
	w.pendingCount++
	w.mutex.Unlock()

	finished := make(chan struct{})
	go func() {
		defer close(finished)
		w.searchOwner(client, evidence, machine.findOwner)
	}()
	if !isBehind {
		select {
		case <-finished:
		case <-time.After(maxAnswerDelay):
		}
	}
	return true
}

// searchOwner checks the budget again, which the searches before it may have used up.
func (w *Watcher) searchOwner(client *Client, evidence Evidence, findOwner FindOwnerFunc) {
	w.searchMutex.Lock()
	defer w.searchMutex.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.requestTime = evidence.Time; w.hasBudget(evidence.Service) {
		var owner region.Grant
		var candidates []region.Grant
		w.mutex.Unlock()
		cost := searchOverhead + measureCPUTime(func() {
			owner, candidates = findOwner(client.Address, client.ServerAddress, evidence.Starts.ListSuspects(evidence.Service))
		})
		w.mutex.Lock()
		chargeBudget(w.machineBudget, cost)
		chargeBudget(w.serviceBudgets[evidence.Service], cost)
		client.isSearched, client.owner, client.candidates, client.reportTimes = true, owner, candidates, map[region.ServiceID]clock.Instant{}
		w.reportEvidence(client, evidence)
	}
	client.isSearching = false
	w.pendingCount--
}

// reportEvidence needs w.mutex.
func (w *Watcher) reportEvidence(client *Client, evidence Evidence) {
	if last, isReported := client.reportTimes[evidence.Service]; !isReported || evidence.Time.Sub(last) >= w.repeatInterval {
		client.reportTimes[evidence.Service], evidence.Owner, evidence.Candidates = evidence.Time, client.owner, client.candidates
		if client.MayBeForwarder && client.owner == (region.Grant{}) {
			evidence.Candidates = evidence.Starts.Grants
		}
		w.report(evidence)
	}
}

// hasBudget needs w.mutex.
func (w *Watcher) hasBudget(service region.ServiceID) bool {
	if w.serviceBudgets[service] == nil {
		w.serviceBudgets[service] = rate.NewLimiter(rate.Limit(serviceCPUTime), int(serviceBurstTime))
	}
	return w.serviceBudgets[service].Tokens() > 0 && w.machineBudget.Tokens() > 0
}

// chargeBudget may leave a debt. One reservation cannot exceed the burst.
func chargeBudget(budget *rate.Limiter, cost time.Duration) {
	for remaining := int(cost); remaining > 0; remaining -= budget.Burst() {
		budget.ReserveN(time.Now(), min(remaining, budget.Burst()))
	}
}

func measureCPUTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	begin := clock.ReadCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	return clock.ReadCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - begin
}
