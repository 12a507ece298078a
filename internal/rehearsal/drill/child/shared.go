package child

import (
	"context"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/hugepage"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
)

// flushInterval bounds the delay of a message that no network write follows.
const flushInterval = 2 * time.Millisecond

// Operation is what a Command does.
type Operation uint8

// The operations of a process with SharedRole.
const (
	StartAgent Operation = iota
	CancelAgent
	FreezeAgent
	ResumeAgent
	// Synchronize is answered with one byte once the cancelled agents have ended and the pipe holds their messages.
	Synchronize
)

// Command is sent in gob encoding to the socket on the standard input of a process with SharedRole.
type Command struct {
	Operation Operation
	Machine   region.MachineID
	BootID    region.BootID
}

// sharedAgent is one agent among the many of its process.
type sharedAgent struct {
	cancel   context.CancelFunc
	ended    chan struct{}
	isFrozen atomic.Bool
}

// runSharedAgents obeys commands until the drill ends. The agents share the plan of firstMachine.
func (l *link) runSharedAgents(ctx context.Context, firstMachine region.MachineID) error {
	encoded, err := os.ReadFile(filepath.Join(l.settings.Machines[firstMachine].Directory, datadir.PlanFile))
	if err != nil {
		return err
	}
	compiled, err := plan.Decode(encoded)
	if err != nil {
		return err
	}
	l.bufferMessages()
	go hugepage.AdviseHeap(ctx) //nolint:errcheck // it returns nil
	plans, agents := agent.NewSharedPlans(compiled), map[region.MachineID]*sharedAgent{}
	var cancelled []*sharedAgent
	for decoder := gob.NewDecoder(os.Stdin); ; {
		var command Command
		if err := decoder.Decode(&command); err != nil {
			return fmt.Errorf("read a command of the drill: %w", err)
		}
		switch target := agents[command.Machine]; command.Operation {
		case StartAgent:
			agents[command.Machine] = l.startSharedAgent(ctx, plans, compiled.Machines[command.Machine].Name, command)
		case CancelAgent:
			target.cancel()
			cancelled = append(cancelled, target)
		case FreezeAgent, ResumeAgent:
			target.isFrozen.Store(command.Operation == FreezeAgent)
		case Synchronize:
			for ; len(cancelled) > 0; cancelled = cancelled[1:] {
				<-cancelled[0].ended
			}
			l.pipe.Flush()
			if _, err := os.Stdin.Write([]byte{0}); err != nil {
				return err
			}
		}
	}
}

// bufferMessages resets no timer, because after a reset the Go runtime scans all timers of the process.
func (l *link) bufferMessages() {
	var isScheduled atomic.Bool
	l.pipe = l.pipe.WithBuffer(func() {
		if !isScheduled.Swap(true) {
			time.AfterFunc(flushInterval, func() {
				isScheduled.Store(false)
				l.pipe.Flush()
			})
		}
	})
}

func (l *link) startSharedAgent(ctx context.Context, plans *agent.SharedPlans, name string, command Command) *sharedAgent {
	started := &sharedAgent{ended: make(chan struct{})}
	ctx, started.cancel = context.WithCancel(ctx)
	config, rehearsal := l.buildAgentConfig(command.Machine, command.BootID)
	rehearsal.Plans, config.Logger = plans, l.logger.With("agent", name)
	record := rehearsal.Recorder
	rehearsal.Recorder = func(event history.Event) { // an agent records each grant and report before it acts on it
		_ = waitUntilClear(started.isFrozen.Load, ctx.Err)
		record(event)
	}
	go func() {
		defer close(started.ended)
		if err := agent.RunRehearsal(ctx, config, rehearsal); err != nil {
			config.Logger.Error("agent failed", "error", err)
			os.Exit(2)
		}
	}()
	return started
}
