package server

import (
	"sync"

	"lumen.example/lumen.git/internal/ledger"
)

// minConcurrentChanges is the number of changed instances that repays waking another thread.
const minConcurrentChanges = 2000

// runObservers calls functions that only read the ledger and changes, and share no other state.
// For a large entry they run on a core each (journal/write-path.md).
func runObservers(changes *ledger.Changes, first func(), others ...func()) {
	if len(changes.Instances) < minConcurrentChanges || changes.PlanChanged {
		first()
		for _, observe := range others {
			observe()
		}
		return
	}
	var group sync.WaitGroup
	for _, observe := range others {
		group.Go(observe)
	}
	first()
	group.Wait()
}
