package agent

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
)

// A gateMarker is a symbolic link in the agent's directory whose target is the boot ID that it holds
// for. It needs no data block on a full disk, and works whichever of agent and gate starts first.
type gateMarker string

const (
	gateWaiting gateMarker = "gate-waiting"
	gateOpen    gateMarker = "gate-open"

	gatePollInterval = 100 * time.Millisecond
)

func (m gateMarker) isSet(directory string, bootID region.BootID) bool {
	marked, err := os.Readlink(filepath.Join(directory, string(m)))
	return err == nil && marked == string(bootID)
}

func (m gateMarker) set(directory string, bootID region.BootID) error {
	return renameio.Symlink(string(bootID), filepath.Join(directory, string(m)))
}

// WaitAtGate returns nil once the machine of an agent's directory belongs to the normal scheduler.
// It calls onWait first, unless that is already so.
func WaitAtGate(ctx context.Context, directory string, bootID region.BootID, onWait func()) error {
	if gateOpen.isSet(directory, bootID) {
		_ = gateWaiting.set(directory, bootID) // without it the ledger only keeps more watts charged after a power loss
		return nil
	}
	if _, err := datadir.Open(directory); err != nil {
		return err
	}
	if err := gateWaiting.set(directory, bootID); err != nil {
		return fmt.Errorf("tell the agent that the gate is in use: %w", err)
	}
	for onWait(); !gateOpen.isSet(directory, bootID); {
		if !clock.Sleep(ctx, gatePollInterval) {
			return fmt.Errorf("the gate is still closed: %w", context.Cause(ctx))
		}
	}
	return nil
}

// gateFiles is what the agent knows of the markers. It accesses them in the background, one at a time.
type gateFiles struct {
	isBusy, hasWaiter, isOpen atomic.Bool
	opened                    chan struct{} // closed once isOpen is set
}

func (g *gateFiles) startAccess(access func()) {
	if g.isBusy.CompareAndSwap(false, true) {
		go func() {
			defer g.isBusy.Store(false)
			access()
		}()
	}
}

// synchronizeGate passes a waiter to core, and an open gate to the waiter. A failure is retried at a later call.
func (p *process) synchronizeGate(core *Core) {
	switch owner := core.GetOwner(); {
	case owner == ledger.OwnerLumen:
	case owner == ledger.OwnerScheduler && !p.gate.isOpen.Load():
		p.gate.startAccess(p.openGate)
	case p.IsAlwaysAtGate || p.gate.hasWaiter.Load():
		core.NoteGateWaiter()
	default:
		p.gate.startAccess(func() {
			if gateWaiting.isSet(p.Directory, p.BootID) {
				p.gate.hasWaiter.Store(true)
				p.hasStates.Raise()
			}
		})
	}
}

func (p *process) openGate() {
	if err := gateOpen.set(p.Directory, p.BootID); err != nil {
		p.Logger.Error("cannot open the gate", "error", err)
		return
	}
	if !p.gate.isOpen.Swap(true) {
		close(p.gate.opened)
	}
	p.Logger.Info("gate open; the normal scheduler owns this machine until its next boot")
}
