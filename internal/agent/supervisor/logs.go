package supervisor

import (
	"errors"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	maxLogBytes = 8 << 20
	// maxBlockBytes is a multiple of every file system's block size.
	maxBlockBytes = 64 << 10
	// offsetSuffix names the file that keeps the offsets of a log valid for the next agent.
	offsetSuffix = ".offset"
)

// rotateLogs keeps the instances' logs within maxLogBytes until the supervisor closes.
func (s *Supervisor) rotateLogs() {
	for awaitSignal(s.ctx, s.holder.logChecks) == nil {
		for instance := range s.getSpecs() {
			path := s.findLogPath(instance)
			if err := s.rotateLog(path); err != nil {
				s.config.Logger.Warn("cannot rotate the log of an instance", "error", err)
			}
		}
	}
}

func (c *holderClient) requestLogCheck() {
	select {
	case c.logChecks <- struct{}{}:
	default:
	}
}

func (s *Supervisor) rotateLog(path string) error {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	info, err := os.Stat(path)
	if err != nil || info.Size() <= maxLogBytes {
		return nil
	}
	// Instances hold the file open with O_APPEND, so it is shortened and not renamed.
	size := (info.Size() - 1) / maxBlockBytes * maxBlockBytes
	err = copyLogTail(path, size)
	if err != nil || removePrefix(path, size) != nil {
		// Truncation loses what is written during the copy, but works on any file system, also a full one.
		size = info.Size()
		err = errors.Join(copyLogTail(path, size), os.Truncate(path, 0))
	}
	s.rotatedBytes[path] = s.loadRotatedBytes(path) + size
	return errors.Join(err, writeChecksummedLine(path+offsetSuffix, strconv.AppendInt(nil, s.rotatedBytes[path], 10)))
}

// loadRotatedBytes returns the offset of the first byte of the log at path. The caller holds logMutex.
func (s *Supervisor) loadRotatedBytes(path string) int64 {
	if _, isLoaded := s.rotatedBytes[path]; !isLoaded {
		content, _ := os.ReadFile(path + offsetSuffix) // it is missing before the first rotation
		line, _ := decodeChecksummedLine(content)
		s.rotatedBytes[path], _ = strconv.ParseInt(string(line), 10, 64)
	}
	return s.rotatedBytes[path]
}

// removePrefix removes whole blocks before the last byte, atomically with respect to appends. It needs ext4 or XFS.
func removePrefix(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_COLLAPSE_RANGE, 0, size)
}

// copyLogTail copies the maxLogBytes before the offset size to the file path.1.
func copyLogTail(path string, size int64) error {
	source, err := os.Open(path)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(path+".1", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, io.NewSectionReader(source, size-maxLogBytes, maxLogBytes))
	return errors.Join(err, destination.Close())
}
