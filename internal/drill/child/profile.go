package child

import (
	"bytes"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"

	"golang.org/x/sys/unix"
)

// writeHeapProfiles writes heap-PID.pprof to the runtime directory at each SIGUSR2.
func (l *link) writeHeapProfiles() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGUSR2)
	for range signals {
		var profile bytes.Buffer
		_ = pprof.WriteHeapProfile(&profile) // a buffer cannot fail
		path := filepath.Join(l.runtimeDirectory, fmt.Sprintf("heap-%d.pprof", os.Getpid()))
		l.logger.Info("heap profile", "path", path, "error", os.WriteFile(path, profile.Bytes(), 0o600))
	}
}
