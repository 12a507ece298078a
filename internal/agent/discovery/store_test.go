package discovery

import (
	"testing"
	"testing/synctest"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

func TestFollowWakesNoLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, lookupCount := NewStore(), 0
		go newResolver(Config{Store: store}).awaitResult(t.Context(), Query{Service: "db"}, defaultWait, func(lookupResult) bool {
			lookupCount++
			return false
		})
		synctest.Wait()
		store.Follow(0, func(region.ServiceID) {})
		synctest.Wait()
		if lookupCount != 1 {
			t.Errorf("lookupCount = %d, expected 1", lookupCount)
		}
	})
}

func TestFirstLookupExtendsItsWaitOnlyUntilTheServiceIsFollowed(t *testing.T) {
	compiled := compileRegion(t, 1)
	unfollowed, followed := readyset.NewView(compiled), newReadyView(compiled)
	unfollowed.RecordProof(clock.Never)
	followed.RecordProof(clock.Never)
	synctest.Test(t, func(t *testing.T) {
		store, startTime := NewStore(), time.Now()
		store.Attach(unfollowed)
		time.AfterFunc(time.Second, func() { store.Attach(followed.View) })
		query := Query{Service: "down", AfterIndex: initialIndex}
		result, _ := newResolver(Config{Store: store}).awaitResult(t.Context(), query, time.Millisecond, hasHTTPAnswer)
		if actual := time.Since(startTime); result.outcome != Unchanged || actual != time.Second {
			t.Errorf("outcome %v after %v, expected unchanged after 1s", result.outcome, actual)
		}
	})
}
