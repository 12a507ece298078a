package drill

import (
	"encoding/gob"
	"slices"
	"syscall"

	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
)

const (
	// defaultAgentsPerProcess keeps a process below 20,000 descriptors.
	defaultAgentsPerProcess = 1000
	// sharedNiceness keeps the agents from starving the ledger nodes, which have their own hosts in a
	// real region, and the checker.
	sharedNiceness = 10
)

// sharedProcess runs the agents of consecutive machines. Its log is that of the first.
type sharedProcess struct {
	host
	commands chan child.Command // queued, so that a busy process delays no boot in another
	// hasCancelledAgents is true if an agent may still be ending.
	hasCancelledAgents bool
}

var signalOperations = map[syscall.Signal]child.Operation{
	syscall.SIGKILL: child.CancelAgent, syscall.SIGSTOP: child.FreezeAgent, syscall.SIGCONT: child.ResumeAgent,
}

// canAgentsSaturateHost is false for a small region, whose agents would lose their CPU time to other programs at sharedNiceness.
func (d *Drill) canAgentsSaturateHost() bool { return len(d.machines) > defaultAgentsPerProcess }

// startSharedProcesses returns once each has loaded the plan. They run no agent yet.
func (d *Drill) startSharedProcesses() error {
	if d.config.AgentsPerProcess <= 1 {
		return nil
	}
	for machines := range slices.Chunk(d.machines, d.config.AgentsPerProcess) {
		process, err := d.startSharedProcess(machines[0])
		if err != nil {
			return err
		}
		d.sharedProcesses = append(d.sharedProcesses, process)
		for _, machine := range machines {
			machine.shared = process
		}
	}
	for _, process := range d.sharedProcesses {
		process.synchronize()
	}
	return nil
}

func (d *Drill) startSharedProcess(first *host) (*sharedProcess, error) {
	process := &sharedProcess{host: host{name: "the agents from " + first.name, directory: first.directory, machine: first.machine}}
	threadLimit := "GOMAXPROCS=1"
	if d.config.TwoAgentThreads {
		threadLimit = "GOMAXPROCS=2"
	}
	command := localcluster.Command{Arguments: d.cluster.buildArguments(child.SharedRole, int(first.machine)), Environment: []string{threadLimit}, HasSocket: true}
	if d.canAgentsSaturateHost() {
		command.Niceness = sharedNiceness
	}
	if err := d.forkProcess(&process.host, command); err != nil {
		return nil, err
	}
	process.commands = make(chan child.Command, min(d.config.AgentsPerProcess, len(d.machines)))
	go process.forwardCommands()
	return process, nil
}

// forwardCommands ignores errors, like synchronize: reapHosts reports a process that has ended.
func (p *sharedProcess) forwardCommands() {
	defer p.Socket.Close()
	encoder := gob.NewEncoder(p.Socket)
	for command := range p.commands {
		_ = encoder.Encode(command)
	}
}

func (p *sharedProcess) sendCommand(operation child.Operation, machine *host) {
	p.hasCancelledAgents = p.hasCancelledAgents || operation == child.CancelAgent
	p.commands <- child.Command{Operation: operation, Machine: machine.machine, BootID: machine.bootID}
}

func (p *sharedProcess) synchronize() {
	p.sendCommand(child.Synchronize, &p.host)
	_, _ = p.Socket.Read(make([]byte, 1))
	p.hasCancelledAgents = false
}

func (d *Drill) listSharedHosts() (hosts []*host) {
	for _, process := range d.sharedProcesses {
		hosts = append(hosts, &process.host)
	}
	return hosts
}
