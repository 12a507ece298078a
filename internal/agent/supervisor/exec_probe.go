package supervisor

import (
	"context"
	"io"
	"os"
	"time"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// minProbeLaunchTimeout bounds the launch of an exec probe, which waits for a CPU several times.
	minProbeLaunchTimeout = 10 * time.Second
	// outputDrainTimeout bounds the wait for a pipe that an escaped descendant of a probe holds open.
	outputDrainTimeout = 100 * time.Millisecond
)

// runExecProbe keeps the start of the probe's output. A pipe bounds what a probe can store, and costs no disk write.
func (a *attempt) runExecProbe(ctx context.Context) error {
	probeCommand, err := a.buildProbeCommand(ctx)
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	permitReopening(reader, probeCommand.credential)
	output := make(chan string, 1)
	go func() {
		defer reader.Close()
		output <- probe.ReadOutput(reader)
		_, _ = io.Copy(io.Discard, reader)
	}()
	err = a.runProbeCommand(ctx, probeCommand, writer)
	writer.Close()
	_ = reader.SetReadDeadline(time.Now().Add(outputDrainTimeout)) // fails only if the output has ended
	if err != nil {
		return &probe.OutputError{Cause: err, Output: <-output}
	}
	return nil
}

func (a *attempt) buildProbeCommand(ctx context.Context) (command, error) {
	ctx, cancel := clock.WithRunningTimeout(ctx, max(a.spec.Probe.Timeout, permitDuration))
	defer cancel()
	if err := a.awaitEarlierProbes(ctx); err != nil {
		return command{}, err
	}
	return a.awaitAuxiliaryCommand(ctx, a.spec.Probe.Command)
}

// runProbeCommand counts toward the timeout the time for which the launch blocks, and not its wait for a CPU.
func (a *attempt) runProbeCommand(ctx context.Context, probeCommand command, output *os.File) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	expire := func() { cancel(context.DeadlineExceeded) }
	timeout := a.spec.Probe.Timeout
	launchCtx, cancelLaunch := clock.WithRunningTimeout(ctx, max(timeout, minProbeLaunchTimeout))
	defer cancelLaunch()
	stopLaunchTimeout := context.AfterFunc(launchCtx, expire)
	probeCommand.noteWait = func(pid int) {
		if stat, err := readStat(pid); err == nil && stat.State != "R" {
			if timeout -= execPollInterval; timeout <= 0 {
				expire()
			}
		}
	}
	return a.runAuxiliary(ctx, probeCommand, func(ctx context.Context, c command, m marker) (*process, error) {
		started, err := children.start(ctx, c, m, output)
		if err == nil {
			stopLaunchTimeout()
			go func() {
				probe.AwaitExecTimeout(ctx, timeout, func() []int { return appendDescendants([]int{started.pid}) })
				expire()
			}()
		}
		return started, err
	})
}
