package feed

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

const (
	maxCachedDeltas = 64
	// maxCachedDeltaAge is what sharing may add to the age of a view.
	maxCachedDeltaAge = 100 * time.Millisecond
	// A shared delta may repeat one entry for this many that are new to the subscriber.
	newEntriesPerRepeat = 8
)

// deltaCache holds the recent deltas for subscribers that follow all services. Building and packing one for each
// relay would cost the square of the region (journal/ready-set-distribution.md).
type deltaCache []cachedDelta

type cachedDelta struct {
	*protocol.SharedDelta
	heldCount int
	form      readyset.Form
	buildTime clock.Instant
}

// getDelta returns a delta of view that brings interest to minIndex or further.
func (c *deltaCache) getDelta(now clock.Instant, view *readyset.View, interest readyset.Interest, minIndex region.LedgerIndex, isPacked bool) *protocol.SharedDelta {
	*c = slices.DeleteFunc(*c, func(cached cachedDelta) bool {
		return cached.Index != view.Index() && now.Sub(cached.buildTime) > maxCachedDeltaAge
	})
	for _, cached := range slices.Backward(*c) {
		if cached.IsPacked == isPacked && cached.heldCount == interest.HeldCount && cached.form == interest.Form && cached.Index >= minIndex && cached.beginsNear(interest.Index) {
			return cached.SharedDelta
		}
	}
	built := &protocol.SharedDelta{Delta: view.BuildDelta(interest), IsPacked: isPacked}
	*c = append(slices.Delete(*c, 0, max(0, len(*c)+1-maxCachedDeltas)), cachedDelta{built, interest.HeldCount, interest.Form, now})
	return built
}

// beginsNear reports whether a view at index can use the delta, and has little of it already.
func (d cachedDelta) beginsNear(index region.LedgerIndex) bool {
	return d.FromIndex == index || d.FromIndex < index && index < d.Index && index-d.FromIndex <= (d.Index-index)/newEntriesPerRepeat
}
