package child

import (
	"bytes"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sys/unix"
)

const cpuProfileDuration = 15 * time.Second

// writeProfiles writes cpu-PID.pprof to the runtime directory after each SIGUSR1, and heap-PID.pprof at each SIGUSR2.
func (l *link) writeProfiles() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGUSR1, unix.SIGUSR2)
	for received := range signals {
		var profile bytes.Buffer
		kind := "heap"
		if received == unix.SIGUSR1 {
			kind = "cpu"
			_ = pprof.StartCPUProfile(&profile) // fails only during another profile
			time.Sleep(cpuProfileDuration)
			pprof.StopCPUProfile()
		} else {
			_ = pprof.WriteHeapProfile(&profile) // a buffer cannot fail
		}
		path := filepath.Join(l.runtimeDirectory, fmt.Sprintf("%s-%d.pprof", kind, os.Getpid()))
		l.logger.Info(kind+" profile", "path", path, "error", os.WriteFile(path, profile.Bytes(), 0o600))
	}
}
