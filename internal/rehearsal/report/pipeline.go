package report

import "lumen.example/lumen.git/internal/history"

// replayFunc passes every event of a run to observe, which must not keep the pointer.
type replayFunc func(observe func(*history.Event)) error

// replayPipelined is replay with observe on another processor.
func (replay replayFunc) replayPipelined(observe func(*history.Event)) (err error) {
	const batchCount, eventsPerBatch = 8, 1024
	filled, free := make(chan []history.Event, batchCount), make(chan []history.Event, batchCount)
	for range batchCount {
		free <- make([]history.Event, 0, eventsPerBatch)
	}
	go func() {
		defer close(filled)
		batch := <-free
		err = replay(func(event *history.Event) {
			if batch = append(batch, *event); len(batch) == eventsPerBatch {
				filled <- batch
				batch = <-free
			}
		})
		filled <- batch
	}()
	for batch := range filled {
		for i := range batch {
			observe(&batch[i])
		}
		free <- batch[:0]
	}
	return err
}
