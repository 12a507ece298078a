package discovery

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/agent/cpubudget"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/plan"
)

// Store shares an agent's view with the goroutines that answer lookups.
type Store struct {
	mutex          sync.RWMutex
	view           *readyset.View
	cache          *Cache
	zone           *zone
	followRequests chan region.ServiceID
	updated        chan struct{} // closed and replaced by each update
}

// NewStore returns a store without a view, on which every lookup waits.
func NewStore() *Store {
	// A waiting lookup repeats a request that did not fit after the next update.
	const followQueueLength = 256
	return &Store{updated: make(chan struct{}), followRequests: make(chan region.ServiceID, followQueueLength)}
}

// FollowRequests delivers the services that lookups need and the view does not hold.
func (s *Store) FollowRequests() <-chan region.ServiceID { return s.followRequests }

// Follow calls follow under the write lock, for service and for the queued requests. It wakes no
// lookup: each would repeat its request at once, and so spin until the upstream has replied.
func (s *Store) Follow(service region.ServiceID, follow func(region.ServiceID)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	follow(service)
	for range len(s.followRequests) {
		follow(<-s.followRequests)
	}
}

// Attach makes the store answer from view, in place of any earlier one. From then on the caller
// changes view only inside Update. The goroutine that calls Update may read it at any time.
func (s *Store) Attach(view *readyset.View) {
	s.Update(func() { s.view = view })
}

// Update calls mutate under the write lock, then wakes the waiting lookups. mutate must not call
// the store.
func (s *Store) Update(mutate func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mutate()
	if s.view != nil && (s.zone == nil || s.zone.plan != s.view.Plan()) {
		s.cache, s.zone = &Cache{}, newZone(s.view.Plan())
	}
	close(s.updated)
	s.updated = make(chan struct{})
}

// Read calls use under the read lock, with a nil view before Attach. use must not call the store.
func (s *Store) Read(use func(*readyset.View)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	use(s.view)
}

// lookupResult is the result of Lookup, with the immutable data that its IDs refer to.
type lookupResult struct {
	Answer
	outcome Outcome
	plan    *plan.Plan // nil, like zone, only if outcome is Stale
	zone    *zone
	updated <-chan struct{} // closed by the first update after the lookup
}

func (s *Store) lookUpNow(query Query) lookupResult {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	query.Cache = s.cache
	result := lookupResult{zone: s.zone, updated: s.updated}
	result.Answer, result.outcome = Lookup(s.view, clock.Now(), query)
	if result.outcome == Unfollowed {
		select {
		case s.followRequests <- result.Service:
		default:
		}
	}
	if s.view != nil {
		result.plan = s.view.Plan()
	}
	return result
}

func (s *Store) isFresh() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, fresh := getViewAge(s.view, clock.Now())
	return fresh
}

// maxWaitingLookups bounds the goroutines of each protocol, far above the few hundred
// dependencies of one machine's instances.
const maxWaitingLookups = 4096

// followTimeout is the least wait for the first answer about a service, even for a caller that asked
// for none. It covers the replacement of a silent relay.
const followTimeout = 3 * time.Second

// resolver performs the lookups of one protocol for one machine.
type resolver struct {
	store   *Store
	machine region.MachineID
	waiting *semaphore.Weighted
	// unreadyWaits counts up to maxUnreadyWaits.
	unreadyWaits *semaphore.Weighted
	// These count the large answers that wait for their turn, and those that have it.
	queued, streaming *semaphore.Weighted

	budget  *cpubudget.Budget
	watcher *attribution.Watcher
	request *watchedRequest // nil unless this copy serves one request
}

func newResolver(config Config) resolver {
	return resolver{
		store: config.Store, machine: config.Machine, waiting: semaphore.NewWeighted(maxWaitingLookups), unreadyWaits: semaphore.NewWeighted(maxUnreadyWaits),
		queued: semaphore.NewWeighted(maxQueuedStreams), streaming: semaphore.NewWeighted(maxActiveStreams), watcher: config.Watcher, budget: config.Budget,
	}
}

func (r resolver) lookUpNow(query Query) lookupResult {
	query.Machine = r.machine
	if !query.isStable {
		query.Rotation = rand.Uint32() // a counter would resonate with callers that alternate between names
	}
	result := r.store.lookUpNow(query)
	if r.request != nil && r.noteLookup(&result) {
		return r.store.lookUpNow(query) // the first result has aged meanwhile (P5)
	}
	return result
}

// awaitResult repeats query after each update until isFinal accepts the result, timeout passes or
// ctx ends. The returned result is always computed after the wait. overloaded means that the
// lookup had to wait, and maxWaitingLookups others were waiting.
func (r resolver) awaitResult(
	ctx context.Context, query Query, timeout time.Duration, isFinal func(lookupResult) bool,
) (result lookupResult, overloaded bool) {
	result = r.lookUpNow(query)
	if result.outcome == Unfollowed && timeout < followTimeout {
		startTime := time.Now()
		result, overloaded = r.awaitResult(ctx, query, followTimeout, func(next lookupResult) bool { return next.outcome != Unfollowed })
		timeout -= time.Since(startTime)
	}
	if overloaded || isFinal(result) || timeout <= 0 {
		return result, overloaded
	}
	if !r.waiting.TryAcquire(1) {
		return result, true
	}
	defer r.waiting.Release(1)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		select {
		case <-result.updated:
		case <-ctx.Done():
		}
		ended := ctx.Err() != nil
		result = r.lookUpNow(query)
		if isFinal(result) || ended {
			return result, false
		}
	}
}
