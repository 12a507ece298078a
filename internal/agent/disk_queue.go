package agent

import (
	"sync"
	"time"
)

// diskWaitTimeout is how long a plan change or an exit waits for a disk that may hang.
const diskWaitTimeout = 2 * time.Second

// A diskQueue runs file operations in order and in the background, so that a hung disk delays no
// heartbeat, report or lookup. The zero value is empty.
type diskQueue struct {
	mutex sync.Mutex
	last  chan struct{} // closed when the newest operation has ended
}

// add returns a channel that is closed when operation has ended.
func (q *diskQueue) add(operation func()) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previous, done := q.last, make(chan struct{})
	q.last = done
	go func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		operation()
	}()
	return done
}

// addAndWait waits for operation for at most diskWaitTimeout.
func (q *diskQueue) addAndWait(operation func()) {
	select {
	case <-q.add(operation):
	case <-time.After(diskWaitTimeout):
	}
}
