// Package child is the code of the processes that a drill starts: the production ledger node and
// agent with the drill's recorder, network and runners, and the cleaner.
package child

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/logqueue"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/drill/intercept"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
	"lumen.example/lumen.git/internal/server"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// CommandName is the first argument of every child process. The executable must pass the others to Run.
const CommandName = "drill-child"

// InterceptVariable is set for a child whose standard input is a socket for intercept.InstallFilter.
const InterceptVariable = "DRILL_INTERCEPT"

// The roles of a child process, with the arguments that follow the runtime directory.
const (
	NodeRole    = "node"    // node ID
	AgentRole   = "agent"   // machine ID, boot ID
	SharedRole  = "agents"  // ID of the first machine
	CleanerRole = "cleaner" // number of machines
)

var errUsage = errors.New("usage: " + CommandName + " node|agent|agents|cleaner RUNTIME_DIRECTORY NUMBER [BOOT_ID]")

// Run is the whole life of a child process.
func Run(arguments []string) error {
	if len(arguments) < 3 {
		return errUsage
	}
	role, runtimeDirectory := arguments[0], arguments[1]
	number, err := strconv.Atoi(arguments[2])
	if err != nil || number < 0 {
		return errUsage
	}
	signal.Notify(make(chan os.Signal, 1), unix.SIGHUP, unix.SIGPWR)
	ctx, cancel := signal.NotifyContext(context.Background(), unix.SIGINT, unix.SIGTERM)
	defer cancel()
	if role == CleanerRole {
		return runCleaner(runtimeDirectory, number)
	}
	link, err := openLink(runtimeDirectory)
	if err != nil {
		return fmt.Errorf("no drill is running in %s: %w", runtimeDirectory, err)
	}
	if os.Getenv(InterceptVariable) != "" {
		if err := errors.Join(intercept.InstallFilter(unix.Stdin), os.Unsetenv(InterceptVariable)); err != nil {
			return err
		}
	}
	// As in production: the log may be on a disk that hangs.
	output := logqueue.NewWriter(os.Stderr, link.logger)
	defer output.Stop(time.Second)
	link.logger = slog.New(slog.NewTextHandler(output, nil))
	go link.writeProfiles()
	switch {
	case role == NodeRole && number >= 1 && number <= len(link.settings.NodeDirectories):
		return link.runNode(ctx, region.NodeID(number))
	case role == AgentRole && number < len(link.settings.Machines) && len(arguments) == 4:
		config, rehearsal := link.buildAgentConfig(region.MachineID(number), region.BootID(arguments[3]))
		return agent.RunRehearsal(ctx, config, rehearsal)
	case role == SharedRole && number < len(link.settings.Machines):
		return link.runSharedAgents(ctx, region.MachineID(number))
	default:
		return errUsage
	}
}

// link connects one process to its drill. Any number of agents may share it.
type link struct {
	runtimeDirectory string
	settings         Settings
	pipe             ipc.Pipe
	table            *ipc.Table
	logger           *slog.Logger
}

func openLink(runtimeDirectory string) (l *link, err error) {
	l = &link{runtimeDirectory: runtimeDirectory, logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	if err = holdUsageLock(runtimeDirectory); err != nil {
		return nil, err
	}
	if l.settings, err = readSettings(runtimeDirectory); err != nil {
		return nil, err
	}
	if l.pipe, err = ipc.OpenPipe(runtimeDirectory); err != nil {
		return nil, err
	}
	l.table, err = ipc.OpenTable(runtimeDirectory)
	return l, err
}

// NewRecorder returns a recorder that sends each event through pipe, which also sets its time.
func NewRecorder(pipe ipc.Pipe) history.Recorder {
	return func(event history.Event) {
		pipe.Send(ipc.Header{Kind: ipc.KindEvent}, history.AppendEvent(make([]byte, 0, 64), event))
	}
}

func (l *link) runNode(ctx context.Context, node region.NodeID) error {
	go func() { // a node that the user restarted is no child of the drill, and gets no signal from it
		l.pipe.SleepUntil(ipc.Never)
		os.Exit(0)
	}()
	settings := coordinator.NewConfig()
	settings.Scheduler.Speed, settings.Scheduler.Policy = l.settings.Speed, l.settings.Policy
	settings.Scheduler.DisabledInferences = l.settings.DisabledInferences
	settings.Scheduler.IsUntimed = l.settings.IsUntimed
	return server.Run(ctx, server.Config{
		Directory: l.settings.NodeDirectories[node-1], Coordinator: settings,
		Network:  partitionedNetwork{isIsolated: &l.table.IsNodeIsolated[node-1], source: l.settings.NodeAddresses[node-1], findCutCount: l.findMachineLink(node)},
		Recorder: splitPlans(NewRecorder(l.pipe)), Logger: l.logger, AdaptManifest: l.adaptManifest, ReadPower: l.readPower,
	})
}

func (l *link) buildAgentConfig(machine region.MachineID, bootID region.BootID) (agent.Config, agent.Rehearsal) {
	declared := l.settings.Machines[machine]
	config := agent.Config{Directory: declared.Directory, BootID: bootID, DiscoveryAddress: declared.Address, Logger: l.logger, Options: l.settings.AgentOptions}
	return config, agent.Rehearsal{
		OpenRunner: l.openRunner, Recorder: NewRecorder(l.pipe), Speed: l.settings.Speed, IsAlwaysAtGate: true,
		AdaptSpec: func(compiled *plan.Plan, id region.InstanceID, spec *supervisor.Spec) {
			l.adaptSpec(compiled, machine, id, spec)
		},
		Network: partitionedNetwork{
			isIsolated: &l.table.IsMachineIsolated[machine], pipe: l.pipe, source: declared.Address, findCutCount: l.findNodeLink(machine),
		},
	}
}
