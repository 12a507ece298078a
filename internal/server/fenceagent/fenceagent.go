// Package fenceagent reads the power state of a machine or a domain through a fence agent with the ClusterLabs
// interface. It only ever passes action=status.
package fenceagent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

const (
	// timeout is twice that of the agents' own defaults.
	timeout        = 40 * time.Second
	maxOutputBytes = 64 << 10
	offExitStatus  = 2
	offLine        = "Status: OFF"
)

// Reader reports whether a machine or a domain of a plan is off. Its errors contain no secret.
type Reader func(ctx context.Context, fencing *manifest.Fencing, compiled *plan.Plan, queried target.Target) (isOff bool, err error)

// Run is the Reader that runs fence_command. Its errors omit the agent's output, which may repeat the options.
func Run(ctx context.Context, fencing *manifest.Fencing, compiled *plan.Plan, queried target.Target) (isOff bool, err error) {
	if fencing == nil {
		return false, errors.New("the plan has no fence_command")
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	arguments := slices.Clone(fencing.Command[1:])
	if len(arguments) > 0 {
		// An agent that has any argument ignores its standard input, and its default action is a reboot.
		arguments = append(arguments, "--action=status")
	}
	command, output, name := exec.CommandContext(ctx, fencing.Command[0], arguments...), &limitedBuffer{}, queried.GetName(compiled)
	command.Stdin, command.Stdout = strings.NewReader(formatInput(name, fencing.Options[manifest.FormatFenceKey(queried.Kind.String(), name)])), output
	// An agent runs other programs, which must end with it.
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }

	err = command.Run()
	hasOffLine := slices.ContainsFunc(strings.Split(output.buffer.String(), "\n"), func(line string) bool { return strings.TrimSpace(line) == offLine })
	switch status := command.ProcessState.ExitCode(); {
	case command.ProcessState == nil:
		return false, fmt.Errorf("fence_command did not start: %w", getRootCause(err))
	case status == offExitStatus && hasOffLine:
		return true, nil
	case status == 0 && !hasOffLine:
		return false, nil
	case ctx.Err() != nil:
		return false, fmt.Errorf("fence_command gave no answer within its timeout of at most %v", timeout)
	default:
		return false, fmt.Errorf("fence_command ended with %v; expected exit status 0 for on, or %d and the line %q", command.ProcessState, offExitStatus, offLine)
	}
}

// formatInput begins with the action, so that no part of the input names a device without it.
func formatInput(name string, options manifest.FenceOptions) string {
	lines := []string{"action=status", "nodename=" + name}
	for _, key := range slices.Sorted(maps.Keys(options)) {
		lines = append(lines, key+"="+options[key])
	}
	return strings.Join(lines, "\n") + "\n"
}

// getRootCause drops the wrappers that quote the command.
func getRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

// limitedBuffer discards what exceeds maxOutputBytes.
type limitedBuffer struct{ buffer bytes.Buffer }

func (b *limitedBuffer) Write(data []byte) (int, error) {
	b.buffer.Write(data[:min(len(data), maxOutputBytes-b.buffer.Len())])
	return len(data), nil
}
