package storage

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler runs one compaction at a time, and none before pebble.Open has succeeded. An Open
// that fails closes the file cache under a running compaction, which then panics on its own goroutine.
type compactionScheduler struct {
	// hasPermit is true while a compaction may start. The first call of Done, after Open, sets it.
	hasPermit atomic.Bool
	mutex     sync.Mutex // held during calls of database, so TrySchedule must not take it
	database  pebble.DBForCompaction
}

func openDatabase(path string, options *pebble.Options) (*pebble.DB, error) {
	scheduler := new(compactionScheduler)
	options.Experimental.CompactionScheduler = scheduler
	database, err := pebble.Open(path, options)
	if err == nil {
		scheduler.Done()
	}
	return database, err
}

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

func (s *compactionScheduler) Unregister() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.database = nil
	s.hasPermit.Store(false)
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	return s.hasPermit.Swap(false), s
}

// Done offers the permit to a compaction that TrySchedule has refused, because Pebble does not ask again.
func (s *compactionScheduler) Done() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.database != nil {
		s.hasPermit.Store(true)
		if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting || !s.hasPermit.Swap(false) || s.database.Schedule(s) {
			return
		}
	}
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
