package supervisor

import (
	"bytes"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
)

const maxLogChunkBytes = 256 << 10

// logSegment is one of the two files of a log. Offsets count the bytes that the instance has written,
// so neither a rotation nor a restart of the agent changes one.
type logSegment struct {
	file       *os.File // nil if the file does not exist
	start, end int64
}

// logWindow is output.log.1, then output.log.
type logWindow [2]logSegment

// ReadLog implements Inspector.
func (s *Supervisor) ReadLog(instance region.InstanceID, query client.LogQuery) (client.LogChunk, error) {
	path := s.findLogPath(instance)
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	older, olderSize, err := openLogFile(path + ".1")
	if err != nil {
		return client.LogChunk{}, err
	}
	defer older.Close()
	newer, newerSize, err := openLogFile(path)
	if err != nil {
		return client.LogChunk{}, err
	}
	defer newer.Close()
	base := s.loadRotatedBytes(path)
	return logWindow{{older, base - olderSize, base}, {newer, base, base + newerSize}}.readChunk(query)
}

// openLogFile neither follows a link nor waits for a FIFO that has replaced the log.
func openLogFile(path string) (_ *os.File, size int64, _ error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (w logWindow) readChunk(query client.LogQuery) (chunk client.LogChunk, err error) {
	var offset int64
	switch {
	case query.Offset == nil:
		if offset, err = w.findTail(query.TailLines); err != nil {
			return chunk, err
		}
	case *query.Offset < w[0].start:
		offset, chunk.HasGap = w[0].start, true
	case *query.Offset > w[1].end: // the log or its offset file was lost
		offset, chunk.HasGap = w[1].start, true
	default:
		offset = *query.Offset
	}
	end := min(offset+maxLogChunkBytes, w[1].end)
	chunk.HasMore = end < w[1].end
	chunk.Data, err = w.readRange(offset, end)
	if newline := bytes.LastIndexByte(chunk.Data, '\n'); chunk.HasMore && newline >= 0 {
		chunk.Data = chunk.Data[:newline+1] // splits no character
	}
	chunk.NextOffset = offset + int64(len(chunk.Data))
	return chunk, err
}

// findTail returns the offset of the last lineCount lines.
func (w logWindow) findTail(lineCount int) (int64, error) {
	if lineCount <= 0 {
		return w[1].end, nil
	}
	// The last byte ends the last line, whether or not it is a newline.
	for end := w[1].end - 1; end > w[0].start; end -= maxLogChunkBytes {
		start := max(end-maxLogChunkBytes, w[0].start)
		data, err := w.readRange(start, end)
		if err != nil {
			return 0, err
		}
		for i := bytes.LastIndexByte(data, '\n'); i >= 0; i = bytes.LastIndexByte(data[:i], '\n') {
			lineCount--
			if lineCount == 0 {
				return start + int64(i) + 1, nil
			}
		}
	}
	return w[0].start, nil
}

func (w logWindow) readRange(start, end int64) ([]byte, error) {
	data := make([]byte, end-start)
	for _, segment := range w {
		if from, to := max(start, segment.start), min(end, segment.end); from < to {
			if _, err := segment.file.ReadAt(data[from-start:to-start], from-segment.start); err != nil {
				return nil, err
			}
		}
	}
	return data, nil
}
