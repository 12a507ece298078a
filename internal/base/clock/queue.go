package clock

import "iter"

// queueArity keeps the heap shallow, and the children of an entry in adjacent cache lines. With
// container/heap, the timers took 7% of a full-size simulation.
const queueArity = 4

// Queue orders values by deadline, then by insertion. The zero value is empty.
type Queue[T any] struct {
	entries        []queueEntry[T]
	insertionCount uint64
}

type queueEntry[T any] struct {
	deadline Instant
	sequence uint64
	value    T
}

func (e *queueEntry[T]) precedes(other *queueEntry[T]) bool {
	return e.deadline < other.deadline || e.deadline == other.deadline && e.sequence < other.sequence
}

// Push adds value with the given deadline.
func (q *Queue[T]) Push(deadline Instant, value T) {
	q.insertionCount++
	added, index := queueEntry[T]{deadline, q.insertionCount, value}, len(q.entries)
	q.entries = append(q.entries, added)
	for index > 0 {
		parent := (index - 1) / queueArity
		if !added.precedes(&q.entries[parent]) {
			break
		}
		q.entries[index], index = q.entries[parent], parent
	}
	q.entries[index] = added
}

// GetDeadline returns the earliest deadline, or Never if the queue is empty.
func (q *Queue[T]) GetDeadline() Instant {
	if len(q.entries) == 0 {
		return Never
	}
	return q.entries[0].deadline
}

// ListValues yields the values in no particular order, which is the same for equal sequences of calls.
func (q *Queue[T]) ListValues() iter.Seq[T] {
	return func(yield func(T) bool) {
		for index := 0; index < len(q.entries) && yield(q.entries[index].value); index++ { //nolint:revive // the condition does the work
		}
	}
}

// Pop removes the value with the earliest deadline. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	entries, last, index := q.entries, len(q.entries)-1, 0
	value := entries[0].value
	for index != last {
		earliest, firstChild := last, index*queueArity+1
		for child := firstChild; child < min(firstChild+queueArity, last); child++ {
			if entries[child].precedes(&entries[earliest]) {
				earliest = child
			}
		}
		entries[index], index = entries[earliest], earliest
	}
	clear(entries[last:])
	q.entries = entries[:last]
	return value
}
