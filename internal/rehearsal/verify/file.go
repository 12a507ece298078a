package verify

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// FileOptions supplies what a trace does not record. A history file records both itself.
type FileOptions struct {
	Scenario *scenario.Scenario // nil means that every machine boots at time 0 and no fault occurs
	Speed    clock.Speed        // 0 means 1 for a trace
}

// CheckFile checks a history file or a trace CSV. With an error, the report covers the events before it.
func CheckFile(declared *manifest.Manifest, path string, options FileOptions) (Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return Report{}, err
	}
	defer file.Close()
	layout, buffered := topology.New(declared), bufio.NewReader(file)
	if magic, _ := buffered.Peek(len(history.Magic)); string(magic) != history.Magic {
		return checkTrace(layout, path, options)
	}
	report, err := checkHistory(layout, buffered, options.Speed)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return report, err
}

func checkHistory(layout *topology.Topology, input io.Reader, speed clock.Speed) (Report, error) {
	reader, err := history.NewReader(input)
	switch {
	case err != nil:
		return Report{}, err
	case reader.Header.PlacementDigest != layout.ComputePlacementDigest():
		return Report{}, errors.New("the history is of another manifest: the domains, machines, services or placement differ")
	case speed != 0 && speed != reader.Header.Speed:
		return Report{}, fmt.Errorf("speed %v differs from the recorded speed %v", speed, reader.Header.Speed)
	}
	checker := NewChecker(layout, reader.Header)
	var readError error
	readEvents := func(yield func(history.Event) bool) {
		for {
			var event history.Event
			event, readError = reader.Read()
			if readError != nil || !yield(event) {
				return
			}
		}
	}
	var prefetcher prefetcher
	for batch := range parallel.ReadAhead(readEvents) {
		for i := range batch {
			prefetcher.addEvent(checker, &batch[i])
		}
		prefetcher.loadRows(checker)
		for i := range batch {
			if err := checker.Observe(&batch[i]); err != nil {
				return checker.Finish(), err
			}
		}
	}
	switch {
	case errors.Is(readError, io.EOF):
		return checker.Finish(), nil
	case errors.Is(readError, io.ErrUnexpectedEOF):
		return checker.Finish(), fmt.Errorf("the history is truncated after event %d", checker.eventNumber)
	default:
		return checker.Finish(), fmt.Errorf("after event %d: %w", checker.eventNumber, readError)
	}
}

type traceRow struct {
	event history.Event
	line  int
}

func checkTrace(layout *topology.Topology, path string, options FileOptions) (Report, error) {
	if options.Scenario == nil {
		options.Scenario = scenario.NewDefault(layout.Manifest)
	}
	speed := cmp.Or(options.Speed, 1)
	checker := NewChecker(layout, history.Header{Speed: speed})
	environment := deriveEnvironment(layout.Manifest, options.Scenario, speed)
	var readError error
	readRows := func(yield func(traceRow) bool) {
		readError = history.ReadTrace(path, layout.Manifest, speed, func(event history.Event, line int) bool { return yield(traceRow{event, line}) })
	}
	var prefetcher prefetcher
	for batch := range parallel.ReadAhead(readRows) {
		for i := range batch {
			prefetcher.addEvent(checker, &batch[i].event)
		}
		prefetcher.loadRows(checker)
		for i := range batch {
			row := &batch[i]
			for ; len(environment) > 0 && environment[0].Time <= row.event.Time; environment = environment[1:] {
				checker.now = environment[0].Time
				checker.checkDueGroups()
				checker.observeEnvironment(&environment[0])
			}
			checker.eventNumber = row.line
			if err := checker.checkEvent(&row.event); err != nil {
				var defects input.ErrorList
				defects.Addf(input.Position{File: path, Line: row.line}, "%v", err)
				return checker.Finish(), defects.Err()
			}
		}
	}
	if readError == nil && checker.eventNumber == 0 && len(layout.Order) > 0 {
		readError = fmt.Errorf("%s: the trace has no row after its header, so it is truncated or no instance started; there is nothing to check", path)
	}
	return checker.Finish(), readError
}
