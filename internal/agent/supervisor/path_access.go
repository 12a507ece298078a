package supervisor

import (
	"context"
	"sync/atomic"

	"lumen.example/lumen.git/internal/base/region"
)

// A buildKey holds what decides the paths that buildCommand accesses.
type buildKey struct {
	instance                                 region.InstanceID
	executable, workingDirectory, searchPath string
}

// A buildSlot admits one buildCommand for a key. A hung file system holds that call's thread, and
// each retry would add one.
type buildSlot struct {
	occupied chan struct{}
	lastPath atomic.Pointer[[2]string] // the field and path that its occupant accesses
}

func (a *attempt) getBuildSlot(arguments []string) *buildSlot {
	key := buildKey{a.grant.Instance, "", a.spec.WorkingDirectory, a.spec.Env["PATH"]}
	if len(arguments) > 0 {
		key.executable = arguments[0]
	}
	slot, _ := a.supervisor.buildSlots.LoadOrStore(key, &buildSlot{occupied: make(chan struct{}, 1)})
	return slot.(*buildSlot)
}

// awaitCommand returns the result of build, or abandons it when ctx ends. hooks learns which path it waits for.
func (s *buildSlot) awaitCommand(ctx context.Context, hooks launchHooks, build func(notePath func(field, path string)) (command, error)) (command, error) {
	if last := s.lastPath.Load(); last != nil {
		hooks.reportPath(last[0], last[1])
	}
	select {
	case s.occupied <- struct{}{}:
	case <-ctx.Done():
		return command{}, context.Cause(ctx)
	}
	var result command
	var err error
	built := make(chan struct{})
	go func() {
		// The collector closes the extraFile of an abandoned result.
		result, err = build(func(field, path string) {
			s.lastPath.Store(&[2]string{field, path})
			hooks.reportPath(field, path)
		})
		<-s.occupied
		close(built)
	}()
	if cause := awaitSignal(ctx, built); cause != nil {
		return command{}, cause
	}
	return result, err
}
