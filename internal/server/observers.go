package server

import (
	"sync"

	"lumen.example/lumen.git/internal/ledger"
)

// minConcurrentChanges is the number of changed instances that repays waking another thread.
const minConcurrentChanges = 2000

// runObservers calls two functions that only read the ledger and changes, and share no other state.
// For a large entry they run on two cores (journal/write-path.md).
func runObservers(changes *ledger.Changes, first, second func()) {
	if len(changes.Instances) < minConcurrentChanges || changes.PlanChanged {
		first()
		second()
		return
	}
	var group sync.WaitGroup
	group.Go(second)
	first()
	group.Wait()
}
