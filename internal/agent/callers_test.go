package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/agent/wait"
	"lumen.example/lumen.git/internal/cluster/datadir"
)

// The agent's own directory cannot be written, and the files of its wait directory are deleted once.
func TestCallersPassTheOpenGateAfterFaultsOfBothDirectories(t *testing.T) {
	t.Parallel()
	core := newGatedAgent(t).Core
	core.config.HasPassedGate = true
	p := &process{gate: gateFiles{opened: make(chan struct{})}}
	p.Directory, p.WaitDirectory, p.BootID, p.Logger = filepath.Join(t.TempDir(), "missing"), t.TempDir(), "boot", slog.New(slog.DiscardHandler)
	p.plans.active.Store(&datadir.PlanFiles{Plan: core.config.Plan})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	ended := make(chan struct{})
	defer func() {
		cancel()
		<-ended
	}()
	go func() {
		defer close(ended)
		for ctx.Err() == nil {
			_ = p.serveCalls(ctx, nil) // the loop below shows a failure
		}
	}()
	p.synchronizeGate(core)
	for range 2 {
		for !wait.IsGateOpen(p.WaitDirectory, p.BootID) {
			if time.Sleep(time.Millisecond); ctx.Err() != nil {
				t.Fatal("the wait directory has no marker of the open gate")
			}
		}
		for _, name := range []string{"wait.sock", "gate-open"} {
			if err := os.Remove(filepath.Join(p.WaitDirectory, name)); err != nil {
				t.Fatal(err)
			}
		}
	}
}
