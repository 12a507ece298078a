package report

import (
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/history"
)

// replayFunc passes every event of a run to observe, which must not keep the pointer.
type replayFunc func(observe func(*history.Event)) error

// replayPipelined is replay with observe on another processor.
func (replay replayFunc) replayPipelined(observe func(*history.Event)) (err error) {
	readEvents := func(yield func(history.Event) bool) {
		err = replay(func(event *history.Event) { yield(*event) }) // the loop below never ends early
	}
	for batch := range parallel.ReadAhead(readEvents) {
		for i := range batch {
			observe(&batch[i])
		}
	}
	return err
}
