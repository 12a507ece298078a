package report

import (
	"errors"
	"fmt"
	"io"
	"os"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify"
)

// BuildFromHistory describes the drill or simulation that wrote the history file at path. played may be nil.
func BuildFromHistory(declared *manifest.Manifest, played *scenario.Scenario, path string) (*Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	first, err := history.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; expected a file that --history has written", path, err)
	}
	r := run{kind: KindSimulation, manifest: declared, header: first.Header, scenario: played}
	if first.Header.Detail == history.DetailProtocol {
		r.kind = KindDrill
	}
	checked, err := verify.CheckFile(declared, path, verify.FileOptions{})
	if err != nil {
		return nil, err
	}
	var footer history.Footer
	r.replayEvents = func(observe func(*history.Event)) (err error) {
		footer, err = replayHistory(file, observe)
		r.duration = r.header.Speed.ToScenario(max(0, footer.EndTime.Sub(r.header.Origin)))
		return err
	}
	if r.kind == KindDrill {
		if err := r.followLastPlan(); err != nil {
			return nil, err
		}
		if footer.HasRealStarts && r.scenario != nil {
			r.scenario = r.scenario.WithRealStarts()
		}
	}
	report, err := r.buildReport()
	if err == nil {
		report.SetVerdict(r.kind, checked)
	}
	return report, err
}

func replayHistory(file *os.File, observe func(*history.Event)) (history.Footer, error) {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return history.Footer{}, err
	}
	reader, err := history.NewReader(file)
	var event history.Event
	for err == nil {
		event, err = reader.Read()
		if err == nil {
			observe(&event)
		}
	}
	if errors.Is(err, io.EOF) {
		return reader.Footer, nil
	}
	return history.Footer{}, err
}
