package supervisor

import (
	"errors"
	"io"
	"os"
	"time"
)

const (
	maxLogBytes      = 8 << 20
	logCheckInterval = 2 * time.Second
)

// rotateLogs keeps the instances' logs within maxLogBytes until the supervisor closes.
func (s *Supervisor) rotateLogs() {
	for sleep(s.ctx, logCheckInterval) {
		for instance := range s.getSpecs() {
			path := s.buildPaths(instance).log
			if err := s.rotateLog(path); err != nil {
				s.config.Logger.Warn("cannot rotate the log of an instance", "error", err)
			}
		}
	}
}

func (s *Supervisor) rotateLog(path string) error {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	if info, err := os.Stat(path); err == nil && info.Size() > maxLogBytes {
		s.rotatedBytes[path] += info.Size()
		// Instances hold the file open with O_APPEND, so it is truncated and not renamed.
		// Truncate even if the copy fails, since the likely cause is a full disk.
		return errors.Join(copyLogTail(path, info.Size()), os.Truncate(path, 0))
	}
	return nil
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
