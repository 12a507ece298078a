package supervisor

import "errors"

var errLaunchBlocked = errors.New("no fresh view shows the hard dependencies ready")

// checkPreconditions is the last step before the instance starts.
func (a *attempt) checkPreconditions() error {
	if isLaunchBlocked := a.supervisor.config.IsLaunchBlocked; isLaunchBlocked != nil && isLaunchBlocked(a.grant) {
		return errLaunchBlocked
	}
	return nil
}

func (a *attempt) recordStart() {
	if recordStart := a.supervisor.config.RecordStart; recordStart != nil {
		recordStart(a.grant)
	}
}
