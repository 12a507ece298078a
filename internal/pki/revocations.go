package pki

import (
	"context"
	"sync"
)

// revocations holds one context per watched or revoked certificate, canceled on revocation. Its
// size is bounded by the number of certificates that the CA has issued.
type revocations struct {
	states sync.Map // SerialNumber to revocationState
}

type revocationState struct {
	valid  context.Context
	revoke context.CancelFunc
}

func (r *revocations) getState(serialNumber SerialNumber) revocationState {
	valid, revoke := context.WithCancel(context.Background())
	state, _ := r.states.LoadOrStore(serialNumber, revocationState{valid, revoke})
	return state.(revocationState)
}

// Revoke makes every later handshake with that certificate fail, and starts the functions that
// AfterRevocation registered for it. It is idempotent and lasts for the life of the process.
func (r *revocations) Revoke(serialNumber SerialNumber) { r.getState(serialNumber).revoke() }

// IsRevoked reports whether Revoke was called with serialNumber.
func (r *revocations) IsRevoked(serialNumber SerialNumber) bool {
	state, found := r.states.Load(serialNumber)
	return found && state.(revocationState).valid.Err() != nil
}

// AfterRevocation calls callback in its own goroutine once serialNumber is revoked, which may
// already be so. stop removes the registration, as for context.AfterFunc.
func (r *revocations) AfterRevocation(serialNumber SerialNumber, callback func()) (stop func() bool) {
	return context.AfterFunc(r.getState(serialNumber).valid, callback)
}
