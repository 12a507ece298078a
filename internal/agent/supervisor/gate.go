package supervisor

import "errors"

var errGateClosed = errors.New("no fresh view shows the hard dependencies ready")

// checkGate is the last step before the instance starts.
func (a *attempt) checkGate() error {
	if isGateClosed := a.supervisor.config.IsGateClosed; isGateClosed != nil && isGateClosed(a.grant) {
		return errGateClosed
	}
	return nil
}

func (a *attempt) recordStart() {
	if recordStart := a.supervisor.config.RecordStart; recordStart != nil {
		recordStart(a.grant)
	}
}
