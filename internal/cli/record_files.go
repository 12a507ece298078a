package cli

import (
	"errors"
	"io"
	"os"
)

// recordFiles holds the files of --trace and --history. A writer is nil if its flag is not set.
type recordFiles struct {
	trace, history io.Writer
	files          []*os.File
}

func createRecordFiles(tracePath, historyPath string) (records *recordFiles, err error) {
	records = &recordFiles{}
	if records.trace, err = records.createFile(tracePath); err != nil {
		return nil, err
	}
	if records.history, err = records.createFile(historyPath); err != nil {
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
	return err
}
