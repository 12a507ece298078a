package supervisor

import (
	"context"
	"errors"
)

var errLaunchBlocked = errors.New("no fresh view shows the hard dependencies ready")

// checkPreconditions is the last step before the instance starts.
func (a *attempt) checkPreconditions() error {
	if isLaunchBlocked := a.supervisor.config.IsLaunchBlocked; isLaunchBlocked != nil && isLaunchBlocked(a.grant) {
		return errLaunchBlocked
	}
	return nil
}

// awaitPreconditions is checkPreconditions with one more try after Config.AwaitLaunch.
func (a *attempt) awaitPreconditions(ctx context.Context) error {
	err, awaitLaunch := a.checkPreconditions(), a.supervisor.config.AwaitLaunch
	if err == nil || awaitLaunch == nil {
		return err
	}
	a.noteLaunchWait("a fresh view that shows the hard dependencies ready")
	if !awaitLaunch(ctx, a.grant) || ctx.Err() != nil {
		return err
	}
	a.startTimers()
	return a.checkPreconditions()
}

func (a *attempt) recordStart() {
	if recordStart := a.supervisor.config.RecordStart; recordStart != nil {
		recordStart(a.grant)
	}
}
