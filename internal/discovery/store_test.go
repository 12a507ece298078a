package discovery

import (
	"testing"
	"testing/synctest"

	"lumen/internal/region"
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
		if synctest.Wait(); lookupCount != 1 {
			t.Errorf("lookupCount = %d, expected 1", lookupCount)
		}
	})
}
