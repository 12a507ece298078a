package parallel

import (
	"iter"
	"sync"
)

const (
	// rowsPerBatch keeps what a consumer prefetches for one batch within a core's cache.
	rowsPerBatch = 512
	// queuedBatchCount lets the producer run while the consumer is being woken, and the reverse.
	queuedBatchCount = 32
)

// ReadAhead runs rows on another goroutine, and yields them in order and in batches, so that the consumer can prefetch
// for a whole batch. A batch is valid only until the next. rows has returned when the iteration ends.
func ReadAhead[Row any](rows iter.Seq[Row]) iter.Seq[[]Row] {
	return func(yield func([]Row) bool) {
		filled, free := make(chan []Row, queuedBatchCount), make(chan []Row, queuedBatchCount)
		for range queuedBatchCount {
			free <- nil
		}
		var producer sync.WaitGroup
		producer.Go(func() { fillBatches(rows, free, filled) })
		defer producer.Wait()
		defer close(free)
		for batch := range filled {
			if !yield(batch) {
				return
			}
			free <- batch[:0]
		}
	}
}

// fillBatches ends early if free is closed. filled has room for every batch, so no send blocks.
func fillBatches[Row any](rows iter.Seq[Row], free <-chan []Row, filled chan<- []Row) {
	defer close(filled)
	batch, isOpen := <-free, true
	rows(func(row Row) bool {
		batch = append(batch, row)
		if len(batch) == rowsPerBatch {
			filled <- batch
			batch, isOpen = <-free
		}
		return isOpen
	})
	if len(batch) > 0 {
		filled <- batch
	}
}
