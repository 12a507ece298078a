package supervisor

import (
	"context"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	barrierPrefix    = "lumen-stop-barrier@"
	barrierSuffix    = ".target"
	systemctlTimeout = 30 * time.Second
	shutdownUnit     = "lumen-shutdown.service"
	jobPollInterval  = 200 * time.Millisecond
	// maxIdlePollCount allows for the time between the end of one job and the start of the next.
	maxIdlePollCount = 10
)

// A systemctlFunc returns the standard output of systemctl.
type systemctlFunc func(ctx context.Context, arguments ...string) ([]byte, error)

func runSystemctl(ctx context.Context, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, systemctlTimeout)
	defer cancel()
	return exec.CommandContext(ctx, "/bin/systemctl", arguments...).Output()
}

func formatBarrierName(unit string) string { return barrierPrefix + unit + barrierSuffix }

// startStopBarriers does for the units of external instances what lumen-wait.conf does for a gated one. The caller holds the mutex.
func (s *Supervisor) startStopBarriers() {
	var units []string
	for _, a := range s.listExternalAttempts() {
		units = append(units, a.listHeldUnits()...)
	}
	s.holdUnits(units)
}

// holdListenerUnits follows each successful probe. After the first, it starts the barriers of findListenerUnits.
func (a *attempt) holdListenerUnits() {
	if s := a.supervisor; a.spec.Type == manifest.TypeExternal {
		a.barrierOnce.Do(func() {
			s.goroutines.Go(func() {
				units := a.findListenerUnits()
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.holdUnits(units)
			})
		})
	}
}

// holdUnits starts the barriers of units. The caller holds the mutex.
func (s *Supervisor) holdUnits(units []string) {
	var names []string
	for _, unit := range units {
		if !s.hasBarrier[unit] {
			s.hasBarrier[unit], names = true, append(names, formatBarrierName(unit))
		}
	}
	if len(names) == 0 || s.ctx.Err() != nil || !isSystemdRunning() {
		return
	}
	s.goroutines.Go(func() {
		for delay := time.Duration(0); clock.Sleep(s.ctx, delay); delay = max(2*delay, time.Second) {
			_, err := runSystemctl(s.ctx, append([]string{"start", "--no-block", "--job-mode=ignore-dependencies", "--"}, names...)...)
			if err == nil || s.ctx.Err() != nil {
				return
			}
			s.config.Logger.Warn("cannot start the barriers that keep external units running for their dependents at a shutdown", "barriers", names, "error", err)
		}
	})
}

// stopBarriers are the instances of lumen-stop-barrier@.target that delay the stop jobs of units. A job that ignores
// dependencies loses its order in both directions, so only a barrier is stopped that way, and never its unit.
type stopBarriers struct {
	systemctl systemctlFunc
	logger    *slog.Logger
	// activeStepCount is the number of shutdown steps that are stopping instances, and may lead to further releases.
	activeStepCount atomic.Int32
	mutex           sync.Mutex
	pending         []string       // unit names
	holderCounts    map[string]int // by unit: the attempts that have not released it
}

type systemdJob struct{ unit, kind, state string }

// listJobs finds none without systemd.
func (b *stopBarriers) listJobs(ctx context.Context) (jobs []systemdJob) {
	output, _ := b.systemctl(ctx, "list-jobs", "--no-legend", "--full")
	for row := range strings.Lines(string(output)) {
		if fields := strings.Fields(row); len(fields) > 3 {
			jobs = append(jobs, systemdJob{fields[1], fields[2], fields[3]})
		}
	}
	return jobs
}

// listStopBarriers finds none unless systemd is shutting the host down.
func listStopBarriers(ctx context.Context, systemctl systemctlFunc, logger *slog.Logger, attempts []*attempt) *stopBarriers {
	barriers := &stopBarriers{systemctl: systemctl, logger: logger, holderCounts: map[string]int{}}
	for _, a := range attempts {
		for _, unit := range a.listHeldUnits() {
			barriers.holderCounts[unit]++
		}
	}
	for _, job := range barriers.listJobs(ctx) {
		if name, isBarrier := strings.CutPrefix(job.unit, barrierPrefix); isBarrier && job.kind == "stop" {
			barriers.pending = append(barriers.pending, strings.TrimSuffix(name, barrierSuffix))
		}
	}
	return barriers
}

// releaseUnits lets systemd stop those of units that no other attempt holds. If they will be awaited, it also releases
// the units without an attempt: systemd may order them first, and no step would release them.
func (b *stopBarriers) releaseUnits(ctx context.Context, units []string, isAwaited bool) {
	var names []string
	b.mutex.Lock()
	for _, unit := range units {
		b.holderCounts[unit]--
	}
	b.pending = slices.DeleteFunc(b.pending, func(unit string) bool {
		isReleased := b.holderCounts[unit] <= 0 && (isAwaited || slices.Contains(units, unit))
		if isReleased {
			names = append(names, formatBarrierName(unit))
		}
		return isReleased
	})
	b.mutex.Unlock()
	if len(names) == 0 {
		return
	}
	if _, err := b.systemctl(ctx, append([]string{"stop", "--job-mode=ignore-dependencies", "--"}, names...)...); err != nil {
		b.logger.Warn("cannot stop the barriers of units; those units stop after lumen shutdown", "barriers", names, "error", err)
	}
}

// awaitStopJobs returns once systemd has stopped units, which may take longer than their stop_timeout. It also returns
// if neither systemd nor another step is stopping anything, because the jobs then wait for lumen shutdown itself.
func (b *stopBarriers) awaitStopJobs(ctx context.Context, units []string) {
	isRunning := func(job systemdJob) bool {
		return job.state == "running" && job.kind == "stop" && job.unit != shutdownUnit
	}
	for idlePollCount := 0; len(units) > 0; idlePollCount++ {
		jobIDs, err := b.systemctl(ctx, append([]string{"show", "--value", "--property=Job", "--"}, units...)...) // unlike list-jobs, it resolves aliases
		if strings.TrimSpace(string(jobIDs)) == "" && (err == nil || !isSystemdRunning()) || !clock.Sleep(ctx, jobPollInterval) {
			return
		}
		if b.activeStepCount.Load() > 0 || slices.ContainsFunc(b.listJobs(ctx), isRunning) {
			idlePollCount = 0
		} else if idlePollCount >= maxIdlePollCount {
			b.logger.Warn("systemd orders the stop of units after that of their dependencies; stopping the dependencies", "units", units)
			return
		}
	}
}
