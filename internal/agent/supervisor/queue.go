package supervisor

import (
	"context"
	"maps"
	"sync"

	"lumen.example/lumen.git/internal/base/region"
)

// A latestQueue passes the newest value of each instance to one writer, which may block for any time.
type latestQueue[Value any] struct {
	mutex   sync.Mutex
	latest  map[region.InstanceID]Value
	pending map[region.InstanceID]Value
	waiters []chan struct{}
	wake    chan struct{}
}

func newLatestQueue[Value any]() *latestQueue[Value] {
	return &latestQueue[Value]{latest: map[region.InstanceID]Value{}, pending: map[region.InstanceID]Value{}, wake: make(chan struct{}, 1)}
}

// put never blocks. Its result is closed once value, or a later one of the instance, is written.
func (q *latestQueue[Value]) put(instance region.InstanceID, value Value) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.latest[instance], q.pending[instance] = value, value
	return q.addWaiter()
}

// putLast is put for a value that ends the instance, and that a later drain therefore does not repeat.
func (q *latestQueue[Value]) putLast(instance region.InstanceID, value Value) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.latest, instance)
	q.pending[instance] = value
	q.addWaiter()
}

// flush returns a channel that is closed once all earlier values are written.
func (q *latestQueue[Value]) flush() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.addWaiter()
}

// addWaiter shares one channel among the callers between two batches.
func (q *latestQueue[Value]) addWaiter() <-chan struct{} {
	if len(q.waiters) == 0 {
		q.waiters = append(q.waiters, make(chan struct{}))
	}
	select {
	case q.wake <- struct{}{}:
	default:
	}
	return q.waiters[0]
}

func (q *latestQueue[Value]) getLatest() map[region.InstanceID]Value {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return maps.Clone(q.latest)
}

// drain writes the newest value of every instance, and then each change, until write fails or ctx ends.
func (q *latestQueue[Value]) drain(ctx context.Context, write func(Value) error) error {
	q.mutex.Lock()
	maps.Copy(q.pending, q.latest)
	q.mutex.Unlock()
	for {
		if err := q.writeBatch(write); err != nil {
			return err
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (q *latestQueue[Value]) writeBatch(write func(Value) error) error {
	q.mutex.Lock()
	batch, waiters := q.pending, q.waiters
	q.pending, q.waiters = map[region.InstanceID]Value{}, nil
	q.mutex.Unlock()
	for _, value := range batch {
		if err := write(value); err != nil {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.waiters = append(q.waiters, waiters...)
			return err
		}
	}
	for _, waiter := range waiters {
		close(waiter)
	}
	return nil
}
