package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/report"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// recordFiles holds the files of --trace, --history and --report. A writer is nil if its flag is not set.
type recordFiles struct {
	trace, history, report io.Writer
	historyPath            string
	temporaryDirectory     string // holds the history that only the report needs
	files                  []*os.File
}

func createRecordFiles(tracePath, historyPath, reportPath string) (records *recordFiles, err error) {
	records = &recordFiles{historyPath: historyPath}
	if historyPath == "" && reportPath != "" {
		if records.temporaryDirectory, err = os.MkdirTemp("", "lumen-history-"); err != nil {
			return nil, err
		}
		records.historyPath = filepath.Join(records.temporaryDirectory, "run.history")
	}
	records.trace, err = records.createFile(tracePath)
	if err == nil {
		records.history, err = records.createFile(records.historyPath)
	}
	if err == nil {
		records.report, err = records.createFile(reportPath)
	}
	if err != nil {
		return nil, errors.Join(err, records.close())
	}
	return records, nil
}

func (r *recordFiles) createFile(path string) (io.Writer, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r.files = append(r.files, file)
	return file, nil
}

func (r *recordFiles) close() (err error) {
	for _, file := range r.files {
		err = errors.Join(err, file.Close())
	}
	return errors.Join(err, os.RemoveAll(r.temporaryDirectory))
}

// writeReport must follow the end of the history.
func (r *recordFiles) writeReport(declared *manifest.Manifest, played *scenario.Scenario) error {
	if r.report == nil {
		return nil
	}
	built, err := report.BuildFromHistory(declared, played, r.historyPath)
	if err != nil {
		return err
	}
	page, err := built.FormatHTML()
	if err == nil {
		_, err = r.report.Write(page)
	}
	return err
}
