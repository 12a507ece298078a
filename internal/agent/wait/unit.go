package wait

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"syscall"
)

// ErrUnitStopping means that a further wait would delay the stop of the caller's unit by its TimeoutStopSec=.
var ErrUnitStopping = errors.New("the start is not granted: the unit is stopping")

// RestartUnit has systemd begin the pending start of a unit again, which ends the calling process. It is how
// an ExecCondition= whose failure is ignored keeps the unit's further commands from running.
func RestartUnit(ctx context.Context, unit string) error {
	state, err := runHostSystemctl(ctx, "show", "--value", "--property=ActiveState", "--", unit)
	if state == "deactivating" { // systemd runs the next condition even then
		return ErrUnitStopping
	} else if err != nil {
		return err
	}
	job, err := runHostSystemctl(ctx, "list-jobs", "--no-legend", "--full", "--", unit)
	if fields := strings.Fields(job); len(fields) > 2 && fields[2] == "start" { // a restart would replace a queued stop
		_, err = runHostSystemctl(ctx, "restart", "--no-block", "--job-mode=ignore-requirements", "--", unit)
	}
	return err
}

func runHostSystemctl(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "/bin/systemctl", arguments...)
	if FindHostDirectory() != DefaultDirectory {
		command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Chroot: hostRoot}
	}
	output, err := command.Output()
	return strings.TrimSpace(string(output)), err
}
