package supervisor

import (
	"context"
	"encoding/binary"
	"errors"
	"os"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// The wrapper inherits the control socket of its launch, and passes on each request of its child for a permit.
// It closes the socket once the execve has returned. If the agent closes it before a permit, the command never runs.

// abandonedPrefix precedes the token in the success file of a command that has not run.
const abandonedPrefix = "abandoned "

var errPermitRefused = errors.New("the agent has canceled the launch, or has exited")

// startPermitted runs in the wrapper.
func startPermitted(path string, arguments []string) (*process, error) {
	control := os.NewFile(controlDescriptor, "control")
	defer control.Close()
	c := command{path: path, arguments: arguments, environment: os.Environ(), directory: ".", keepsSession: true}
	c.checkPreconditions = func() error {
		var expiry clock.Instant // later than that of the permit which the child gets
		if binary.Write(control, binary.NativeEndian, childMessage{Stage: stagePermit}) != nil || binary.Read(control, binary.NativeEndian, &expiry) != nil {
			return errPermitRefused
		}
		return nil
	}
	return children.start(context.Background(), c, marker{}, os.Stdout)
}

// wasLaunchAbandoned reports whether the lack of a permit has kept the command from running.
func (a *attempt) wasLaunchAbandoned() bool {
	isWrapped := a.spec.Type == manifest.TypeOneshot || a.spec.Type == manifest.TypeExternal
	if !a.hasNotRun && isWrapped && !a.record.WasReady && !a.tree.isMainAlive() && (a.record.IsLaunchPending || a.record.Phase == region.PhaseAdopted) {
		content, _ := os.ReadFile(a.paths.success) // a missing file proves nothing
		a.hasNotRun = string(content) == abandonedPrefix+a.formatSuccessToken()
	}
	return a.hasNotRun
}
