package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
)

// A gateMarker is a symbolic link in the agent's directory whose target is the boot ID that it holds
// for. It works whichever of agent and gate starts first.
type gateMarker string

const (
	gateWaiting gateMarker = "gate-waiting"
	gateOpen    gateMarker = "gate-open"

	gatePollInterval    = 100 * time.Millisecond
	waiterCheckInterval = time.Second
)

func (m gateMarker) isSet(directory string, bootID region.BootID) bool {
	marked, err := os.Readlink(filepath.Join(directory, string(m)))
	return err == nil && marked == string(bootID)
}

func (m gateMarker) set(directory string, bootID region.BootID) error {
	if m.isSet(directory, bootID) {
		return nil
	}
	return renameio.Symlink(string(bootID), filepath.Join(directory, string(m)))
}

// WaitAtGate returns nil once the machine of an agent's directory belongs to the normal scheduler.
// It calls onWait first, unless that is already so, and onError for each new failure to tell the agent, which it retries.
func WaitAtGate(ctx context.Context, directory string, bootID region.BootID, onWait func(), onError func(error)) error {
	if gateOpen.isSet(directory, bootID) {
		_ = gateWaiting.set(directory, bootID) // without it the ledger only keeps more watts charged after a power loss
		return nil
	}
	if _, err := datadir.Open(directory); err != nil {
		return err
	}
	onWait()
	return awaitOpenGate(ctx, directory, bootID, onError)
}

func awaitOpenGate(ctx context.Context, directory string, bootID region.BootID, onError func(error)) error {
	for lastCause := syscall.Errno(0); !gateOpen.isSet(directory, bootID); {
		if cause := syscall.Errno(0); errors.As(gateWaiting.set(directory, bootID), &cause) && cause != lastCause {
			lastCause = cause
			onError(fmt.Errorf("cannot tell the agent in %s that the gate is in use; retrying: %w", directory, cause))
		}
		if !clock.Sleep(ctx, gatePollInterval) {
			return fmt.Errorf("the gate is still closed: %w", context.Cause(ctx))
		}
	}
	return nil
}

// gateFiles is what the agent knows of the markers. It accesses them in the background.
type gateFiles struct {
	isBusy, hasWaiter, isOpen atomic.Bool
	isMarkedOpen              atomic.Bool   // gateOpen is set, which a failing disk may delay
	opened                    chan struct{} // closed once isOpen is set
}

// synchronizeGate passes a waiter to core, and an open gate to the waiter. A failure is retried at a later call.
// The waiter is reported under every owner, so that the ledger knows of it at the moment of a handover.
func (p *process) synchronizeGate(core *Core) {
	switch {
	case core.GetOwner() == ledger.OwnerScheduler && !p.gate.isMarkedOpen.Load():
		if !p.gate.isOpen.Swap(true) {
			close(p.gate.opened)
		}
		if p.gate.isBusy.CompareAndSwap(false, true) {
			go p.openGate()
		}
	case p.IsAlwaysAtGate || p.gate.hasWaiter.Load():
		core.NoteGateWaiter()
	}
}

// watchGateWaiter sets hasWaiter, and returns, once a gate has left its marker. It also returns when ctx ends.
func (p *process) watchGateWaiter(ctx context.Context) {
	for !gateWaiting.isSet(p.Directory, p.BootID) {
		if !clock.SleepUntilTick(ctx, waiterCheckInterval) {
			return
		}
	}
	p.gate.hasWaiter.Store(true)
	p.hasStates.Raise()
}

func (p *process) openGate() {
	defer p.gate.isBusy.Store(false)
	if err := gateOpen.set(p.Directory, p.BootID); err != nil {
		p.Logger.Error("cannot open the gate", "error", err)
		return
	}
	p.gate.isMarkedOpen.Store(true)
	p.Logger.Info("gate open; the normal scheduler owns this machine until its next boot")
}
