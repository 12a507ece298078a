package input

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes limits each input file. The rows of 10.5M instances take about 300 MiB.
const MaxFileBytes = 1 << 30

var errFileTooLarge = fmt.Errorf("size exceeds the limit of %d MiB", MaxFileBytes>>20)

// source is the state that the values of one file share.
type source struct {
	path   string
	errors *ErrorList
	// delimiter is 0 unless the file is CSV.
	delimiter rune
	// otherMarkLine is that of the first number whose decimal mark is not the one that delimiter implies, or 0.
	otherMarkLine int
	// groupedCandidates are the cells such as 1.234 that such a number would make ambiguous.
	groupedCandidates []Value
}

func (s *source) reportf(line int, format string, arguments ...any) {
	s.errors.Addf(Position{s.path, line}, format, arguments...)
}

// readText returns the content of the file as UTF-8, or reports why it cannot.
func (s *source) readText() ([]byte, bool) {
	text, err := decodeFile(s.path)
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathError.Err
	}
	switch {
	case err != nil:
		s.reportf(0, "cannot read file: %v", err)
	case bytes.IndexByte(text, 0) >= 0:
		s.reportf(0, "file contains NUL bytes; expected UTF-8 text, or UTF-16 with a byte order mark")
	case len(bytes.TrimSpace(text)) == 0:
		s.reportf(1, "file is empty")
	default:
		return text, true
	}
	return nil, false
}

func decodeFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > MaxFileBytes {
		return nil, errFileTooLarge
	}
	// A pipe has no size, so the limit is also enforced while reading.
	limited := &io.LimitedReader{R: file, N: MaxFileBytes + 1}
	text := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	decoded := transform.NewReader(limited, unicode.BOMOverride(transform.Nop))
	// The caller refuses a binary file, for which its beginning suffices.
	_, err = text.ReadFrom(io.LimitReader(decoded, bytes.MinRead))
	if err == nil && text.Len() == bytes.MinRead && bytes.IndexByte(text.Bytes(), 0) < 0 {
		_, err = text.ReadFrom(decoded)
	}
	if err != nil {
		return nil, err
	}
	if limited.N == 0 {
		return nil, errFileTooLarge
	}
	return text.Bytes(), nil
}

// WriteFile creates path and its directory, with what write produces. The writer retains its first
// error, so write need not check any. Only the owner can read the file: it may contain env values.
func WriteFile(path string, write func(*bufio.Writer)) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(file, 1<<16)
	write(writer)
	return errors.Join(writer.Flush(), file.Close())
}
