package clock

import (
	"container/heap"
)

// Queue orders values by deadline, then by insertion. The zero value is empty.
type Queue[T any] struct {
	entries        queueEntries[T]
	insertionCount uint64
}

// Push adds value with the given deadline.
func (q *Queue[T]) Push(deadline Instant, value T) {
	q.insertionCount++
	q.entries = append(q.entries, queueEntry[T]{deadline, q.insertionCount, value})
	heap.Push(&q.entries, nil)
}

// GetDeadline returns the earliest deadline, or Never if the queue is empty.
func (q *Queue[T]) GetDeadline() Instant {
	if len(q.entries) == 0 {
		return Never
	}
	return q.entries[0].deadline
}

// Pop removes the value with the earliest deadline. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	value := q.entries[0].value
	heap.Pop(&q.entries)
	return value
}

type queueEntry[T any] struct {
	deadline Instant
	sequence uint64
	value    T
}

// queueEntries implements heap.Interface. Queue moves the entries in and out itself, because their
// conversion to an interface would allocate.
type queueEntries[T any] []queueEntry[T]

func (e *queueEntries[T]) Len() int      { return len(*e) }
func (e *queueEntries[T]) Swap(i, j int) { (*e)[i], (*e)[j] = (*e)[j], (*e)[i] }
func (e *queueEntries[T]) Push(any)      {}

func (e *queueEntries[T]) Less(i, j int) bool {
	a, b := &(*e)[i], &(*e)[j]
	return a.deadline < b.deadline || a.deadline == b.deadline && a.sequence < b.sequence
}

func (e *queueEntries[T]) Pop() any {
	last := len(*e) - 1
	clear((*e)[last:])
	*e = (*e)[:last]
	return nil
}
