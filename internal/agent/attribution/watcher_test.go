package attribution

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const db, app, cache, queue region.ServiceID = 0, 1, 2, 3

var appGrant = region.Grant{Instance: 1, Generation: 1}

// testWatcher watches a machine on which app, which declares db, is starting.
type testWatcher struct {
	*Watcher
	starts                   *Starts
	searchCount, reportCount atomic.Int32
}

func newTestWatcher(t *testing.T, search func()) *testWatcher {
	w := &testWatcher{starts: &Starts{Grants: []region.Grant{appGrant}, Plan: regiontest.CompilePlan(t, regiontest.TwoMachines+`services:
  [{name: db, machines: [m1]}, {name: app, machines: [m2], depends_on: [db]}, {name: cache, machines: [m1]}, {name: queue, machines: [m1]}]`)}}
	w.Watcher = NewWatcher(time.Hour, func(Evidence) { w.reportCount.Add(1) })
	w.SetStarts(w.starts, func(net.Addr, net.Addr, []region.Grant) (region.Grant, []region.Grant) {
		w.searchCount.Add(1)
		search()
		return appGrant, nil
	})
	return w
}

func (w *testWatcher) expectCounts(t *testing.T, searchCount, reportCount int32) {
	t.Helper()
	synctest.Wait()
	if w.searchCount.Load() != searchCount || w.reportCount.Load() != reportCount {
		t.Errorf("%d searches and %d reports, expected %d and %d", w.searchCount.Load(), w.reportCount.Load(), searchCount, reportCount)
	}
}

func TestConnectionIsSearchedOnceAndDeclaredLookupNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, client := newTestWatcher(t, func() {}), &Client{}
		w.NoteLookup(client, w.starts.Plan, db)
		w.NoteLookup(client, w.starts.Plan, app)
		w.expectCounts(t, 0, 0)
		for range 100 {
			w.NoteLookup(client, w.starts.Plan, cache)
			w.NoteLookup(client, w.starts.Plan, queue)
		}
		w.expectCounts(t, 1, 2)
	})
}

func TestFloodForOneServiceLeavesSearchesForAnother(t *testing.T) {
	const searchTime = 5 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		w := newTestWatcher(t, func() {
			for end := clock.ReadCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) + searchTime; clock.ReadCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) < end; {
				continue
			}
		})
		for range 1000 {
			w.NoteLookup(&Client{}, w.starts.Plan, cache)
		}
		count := w.searchCount.Load()
		if maxCount := int32(serviceBurstTime / searchTime); count == 0 || count > maxCount {
			t.Errorf("the flood caused %d searches, expected 1 to %d", count, maxCount)
		}
		w.NoteLookup(&Client{}, w.starts.Plan, queue)
		w.expectCounts(t, count+1, count+1)
		time.Sleep(time.Minute)
		w.NoteLookup(&Client{}, w.starts.Plan, cache)
		w.expectCounts(t, count+2, count+2)
	})
}

func TestHungSearchBlocksNoAnswerAndBoundsTheQueue(t *testing.T) {
	resumed := make(chan struct{})
	w, acceptedCount := newTestWatcher(t, func() { <-resumed }), 0
	for range 2 * maxPendingSearches {
		if w.NoteLookup(&Client{}, w.starts.Plan, cache) {
			acceptedCount++
		}
	}
	close(resumed)
	if acceptedCount != maxPendingSearches {
		t.Errorf("%d lookups wait for a search, expected %d", acceptedCount, maxPendingSearches)
	}
}
