package verify

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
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
	for {
		event, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF):
			return checker.Finish(), nil
		case errors.Is(err, io.ErrUnexpectedEOF):
			err = fmt.Errorf("the history is truncated after event %d", checker.eventNumber)
		case err != nil:
			err = fmt.Errorf("after event %d: %w", checker.eventNumber, err)
		default:
			err = checker.Observe(&event)
		}
		if err != nil {
			return checker.Finish(), err
		}
	}
}

func checkTrace(layout *topology.Topology, path string, options FileOptions) (Report, error) {
	if options.Scenario == nil {
		options.Scenario = scenario.NewDefault(layout.Manifest)
	}
	speed := cmp.Or(options.Speed, 1)
	checker := NewChecker(layout, history.Header{Speed: speed})
	environment := deriveEnvironment(layout.Manifest, options.Scenario, speed)
	err := history.ReadTrace(path, layout.Manifest, speed, func(event history.Event, line int) error {
		for ; len(environment) > 0 && environment[0].Time <= event.Time; environment = environment[1:] {
			checker.now = environment[0].Time
			checker.checkDueGroups()
			checker.observeEnvironment(&environment[0])
		}
		checker.eventNumber = line
		return checker.checkEvent(&event)
	})
	return checker.Finish(), err
}
