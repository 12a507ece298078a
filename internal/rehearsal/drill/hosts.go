package drill

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/intercept"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// LogFile is the name of the log in the directory of each ledger node and machine.
const LogFile = localcluster.LogFile

// host is a ledger node or a machine, with the one Lumen process that it runs.
type host struct {
	localcluster.Process // that of shared while the agent runs in it
	name                 string
	directory            string
	node                 region.NodeID // 0 for a machine
	machine              region.MachineID
	isIsolated           *atomic.Bool
	shared               *sharedProcess  // nil unless the agent shares its process
	interceptor          *intercept.Host // nil unless a fault may affect its system calls

	// faultCounts counts the active faults, which may overlap.
	faultCounts         [effectCount]int
	diskErrorFaultCount int
	powerCycle          int           // counts power cuts, so that one cancels a boot in progress
	bootID              region.BootID // of a machine; empty until it has booted
	isPaused            bool
	hasRun              bool
}

func (d *Drill) createHosts() {
	layout, table := d.cluster.layout, d.monitor.table
	for index, node := range layout.Cluster.Nodes {
		d.nodes = append(d.nodes, &host{
			name: node.Name, directory: layout.GetNodeDirectory(node.Name), node: node.ID, isIsolated: &table.IsNodeIsolated[index],
		})
	}
	for id, machine := range d.cluster.plan.Machines {
		d.machines = append(d.machines, &host{
			name: machine.Name, directory: layout.GetMachineDirectory(machine.Name),
			machine: region.MachineID(id), isIsolated: &table.IsMachineIsolated[id],
		})
	}
}

func (h *host) isNode() bool { return h.node != 0 }

func (h *host) isAvailable() bool { return h.PID != 0 && h.faultCounts == [effectCount]int{} }

func listAvailableHosts(hosts []*host) []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return !h.isAvailable() })
}

func (d *Drill) hasMajority() bool { return 2*len(listAvailableHosts(d.nodes)) > len(d.nodes) }

// scheduleBoot boots a machine whose power returned at powerTime.
func (d *Drill) scheduleBoot(powerTime clock.Instant, machine *host) {
	duration, powerCycle := d.config.Scenario.Boot[machine.machine], machine.powerCycle
	if duration == scenario.Never {
		return
	}
	d.setTimer(powerTime, duration, func() {
		if machine.powerCycle == powerCycle {
			machine.bootID = region.BootID(rand.Text())
			d.monitor.table.IsMachineBooted[machine.machine].Store(true)
			d.recordEvent(history.Event{Kind: history.MachineBoot, Machine: machine.machine})
			d.reconcileHosts([]*host{machine})
		}
	})
}

// reconcileHosts kills, starts, pauses, resumes, isolates and reconnects processes as the active faults say.
func (d *Drill) reconcileHosts(hosts []*host) {
	mustRun := func(h *host) bool {
		return h.faultCounts[unpowered]+h.faultCounts[killed] == 0 && (h.isNode() || h.bootID != "")
	}
	killProcesses(slices.DeleteFunc(slices.Clone(hosts), mustRun))
	if slices.ContainsFunc(hosts, func(h *host) bool { return h.hasRun }) {
		d.monitor.flushTable() // a new agent reads its predecessor's instances from the table
	}
	for _, h := range hosts {
		h.isIsolated.Store(h.faultCounts[isolated] > 0 || h.shared != nil && h.faultCounts[paused] > 0)
		if h.PID == 0 && mustRun(h) && d.ctx.Err() == nil {
			d.abortOnError(d.startProcess(h))
		}
		if mustPause := h.faultCounts[paused] > 0; mustPause && !h.isPaused {
			h.sendSignal(syscall.SIGSTOP)
		} else if !mustPause && h.isPaused {
			h.sendSignal(syscall.SIGCONT)
		}
	}
}

func (d *Drill) startProcess(h *host) error {
	h.isPaused, h.hasRun = false, true
	switch {
	case h.isNode():
		return d.forkHostProcess(h, d.cluster.buildArguments(child.NodeRole, int(h.node)), nil)
	case h.shared != nil:
		h.PID = h.shared.PID
		h.shared.sendCommand(child.StartAgent, h)
		return nil
	default:
		arguments := append(d.cluster.buildArguments(child.AgentRole, int(h.machine)), string(h.bootID))
		return d.forkHostProcess(h, arguments, []string{"GOMAXPROCS=1"}) // or each agent of a large host has a thread for every core
	}
}

// forkProcess completes command with the executable and the log of h.
func (d *Drill) forkProcess(h *host, command localcluster.Command) (err error) {
	command.Executable, command.LogPath = d.cluster.executable, filepath.Join(h.directory, LogFile)
	h.Process, err = command.Start()
	if err != nil {
		return fmt.Errorf("start the process of %s: %w", h.name, err)
	}
	return nil
}

// sendSignal emulates signal for an agent that shares its process.
func (h *host) sendSignal(signal syscall.Signal) {
	if h.PID == 0 {
		return
	}
	h.isPaused = signal == syscall.SIGSTOP
	if h.shared != nil {
		h.shared.sendCommand(signalOperations[signal], h)
	} else {
		_ = h.Signal(signal)
	}
}

// reapProcess reports whether the host had a process of its own that has now exited.
func (h *host) reapProcess(options int) (status syscall.WaitStatus, hasExited bool) {
	if h.shared != nil {
		return 0, false
	}
	return h.Reap(options)
}

// killProcesses signals all processes before it waits for any, so that none outlives another for long.
func killProcesses(hosts []*host) {
	for _, h := range hosts {
		h.sendSignal(syscall.SIGKILL)
	}
	for _, h := range hosts {
		h.reapProcess(0)
		h.PID = 0
		if h.shared != nil && h.shared.hasCancelledAgents {
			h.shared.synchronize()
		}
	}
}

// killHosts returns when nothing runs on hosts, instances included.
func (d *Drill) killHosts(hosts []*host) error {
	killProcesses(hosts)
	var identities []string
	for _, h := range hosts {
		if h.bootID != "" && d.config.Services != child.InlineServices {
			identities = append(identities, child.FormatIdentity(d.cluster.runtimeDirectory, h.machine))
		}
	}
	if len(identities) == 0 {
		return nil
	}
	return supervisor.KillAll(identities...)
}

// reapHosts records each process that has ended without a fault. It stays down until a fault of its host ends.
func (d *Drill) reapHosts(hosts []*host) {
	for _, h := range hosts {
		status, hasExited := h.reapProcess(syscall.WNOHANG)
		if !hasExited {
			continue
		}
		detail := "signal: " + status.Signal().String()
		if status.Exited() {
			detail = fmt.Sprintf("exit status %d: %s", status.ExitStatus(), readFailure(filepath.Join(h.directory, LogFile)))
		}
		d.reportAction("the process of %s ended: %q", h.name, detail)
		if !d.restartAfterDiskError(h) {
			d.recordEvent(history.Event{Kind: history.UnexpectedExit, Node: h.node, Machine: h.machine, Detail: detail})
		}
	}
}

// readFailure returns the start of a log's last panic, or else its last line.
func readFailure(logPath string) string {
	const maxFailureBytes = 1000
	content, _ := os.ReadFile(logPath)
	text := "\n" + strings.TrimSpace(string(content))
	start := max(strings.LastIndex(text, "\npanic: "), strings.LastIndex(text, "\nfatal error: "))
	if start < 0 {
		start = strings.LastIndex(text, "\n")
	}
	return text[start+1 : min(len(text), start+maxFailureBytes)]
}
