package supervisor

import (
	"context"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	barrierPrefix    = "lumen-stop-barrier@"
	barrierSuffix    = ".target"
	systemctlTimeout = 30 * time.Second
)

// A systemctlFunc returns the standard output of systemctl.
type systemctlFunc func(ctx context.Context, arguments ...string) ([]byte, error)

func runSystemctl(ctx context.Context, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, systemctlTimeout)
	defer cancel()
	return exec.CommandContext(ctx, "/bin/systemctl", arguments...).Output()
}

// stopBarriers are the instances of lumen-stop-barrier@.target that delay the stop jobs of gated units. A job that ignores
// dependencies loses its order in both directions, so only a barrier is stopped that way, and never its unit.
type stopBarriers struct {
	systemctl systemctlFunc
	logger    *slog.Logger
	mutex     sync.Mutex
	pending   []string // unit names
	callerIDs []string // of the running attempts
}

// listStopBarriers finds none unless systemd is shutting the host down.
func listStopBarriers(ctx context.Context, systemctl systemctlFunc, logger *slog.Logger, attempts []*attempt) *stopBarriers {
	barriers := &stopBarriers{systemctl: systemctl, logger: logger}
	for _, a := range attempts {
		barriers.callerIDs = append(barriers.callerIDs, a.gated.callerID)
	}
	output, _ := systemctl(ctx, "list-jobs", "--no-legend", "--full", barrierPrefix+"*") // it fails without systemd
	for row := range strings.Lines(string(output)) {
		if fields := strings.Fields(row); len(fields) > 2 && fields[2] == "stop" { // job, unit, type, state
			barriers.pending = append(barriers.pending, strings.TrimSuffix(strings.TrimPrefix(fields[1], barrierPrefix), barrierSuffix))
		}
	}
	return barriers
}

// releaseUnit lets systemd stop the unit of a. If a will be awaited, it also releases the units without
// an attempt: systemd may order them first, and no step would release them.
func (b *stopBarriers) releaseUnit(ctx context.Context, a *attempt, isAwaited bool) {
	var names []string
	b.mutex.Lock()
	b.pending = slices.DeleteFunc(b.pending, func(unit string) bool {
		isReleased := unit == a.gated.callerID || isAwaited && !slices.Contains(b.callerIDs, unit)
		if isReleased {
			names = append(names, barrierPrefix+unit+barrierSuffix)
		}
		return isReleased
	})
	b.mutex.Unlock()
	if len(names) == 0 {
		return
	}
	if _, err := b.systemctl(ctx, append([]string{"stop", "--job-mode=ignore-dependencies", "--"}, names...)...); err != nil {
		b.logger.Warn("cannot stop the barriers of gated units; those units stop after lumen shutdown", "barriers", names, "error", err)
	}
}
