package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"lumen/internal/datadir"
	"lumen/internal/manifest"
	"lumen/internal/plan"
	"lumen/internal/region"
	"lumen/internal/workload"
)

// WorkerCommand is the hidden subcommand that calls RunWorker.
const WorkerCommand = "bench-worker"

// These keep a worker below about 12,000 descriptors.
const (
	agentsPerWorker = 1000
	relaysPerWorker = 20
)

// maxStartingAgents keeps the setup from overloading the host (journal/bench.md).
const maxStartingAgents = 3000

const unlimitedBudget = 1_000_000_000 * region.Watt

func formatNodeName(index int) string { return fmt.Sprintf("node-%d", index+1) }

// generateRegion returns a region on loopback addresses in which every instance is granted at once.
func generateRegion(options workload.Options) (*manifest.Manifest, error) {
	declared, _, err := workload.Generate(options)
	if err != nil {
		return nil, err
	}
	// Drills use the blocks from 127.64.0.1.
	address := netip.AddrFrom4([4]byte{127, byte(128 + rand.N(120)), byte(rand.N(256)), 0})
	for i := range declared.Orchestrator.Nodes {
		address = address.Next()
		declared.Orchestrator.Nodes[i].Name, declared.Orchestrator.Nodes[i].Address = formatNodeName(i), address
	}
	for i := range declared.Machines {
		address = address.Next()
		declared.Machines[i].Address, declared.Machines[i].MaxStarts = address, 0
	}
	for i := range declared.Domains {
		declared.Domains[i].Budget = unlimitedBudget
	}
	declared.Orchestrator.DependsOn = nil
	for i := range declared.Services {
		declared.Services[i].Policy, declared.Services[i].DependsOn = manifest.NewPolicy(), nil
	}
	return declared, nil
}

type process struct {
	command *exec.Cmd
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// cluster is the processes of a run. Relays have workers of their own, which separates their CPU time.
type cluster struct {
	config                            Config
	layout                            datadir.Layout
	nodes, relayWorkers, agentWorkers []*process
	relayCount                        int
}

// startProcesses must be followed by killProcesses, also after an error.
func (c *cluster) startProcesses(ctx context.Context, compiled *plan.Plan) error {
	for _, node := range c.layout.Cluster.Nodes {
		if _, err := c.startProcess(ctx, &c.nodes, nil, "server", c.layout.GetNodeDirectory(node.Name)); err != nil {
			return err
		}
	}
	var relays, others []region.MachineID
	for id := range region.MachineID(len(compiled.Machines)) {
		if slices.Index(compiled.GetRelayGroup(id).Candidates, id) == 0 {
			relays = append(relays, id)
		} else {
			others = append(others, id)
		}
	}
	c.relayCount = len(relays)
	if err := c.startWorkers(ctx, &c.relayWorkers, relays, relaysPerWorker); err != nil {
		return err
	}
	return c.startWorkers(ctx, &c.agentWorkers, others, min(agentsPerWorker, 2*len(others)/runtime.NumCPU()+1))
}

// startWorkers returns once all instances of machines are granted.
func (c *cluster) startWorkers(ctx context.Context, group *[]*process, machines []region.MachineID, machinesPerWorker int) error {
	var starting errgroup.Group
	starting.SetLimit(maxStartingAgents / machinesPerWorker)
	for chunk := range slices.Chunk(machines, machinesPerWorker) {
		// Dozens of workers, each with a thread for every core, would spend their time in the schedulers.
		started, err := c.startProcess(ctx, group, []string{"GOMAXPROCS=2"}, WorkerCommand)
		if err != nil {
			return err
		}
		starting.Go(func() error {
			if err := started.encoder.Encode(workerConfig{Config: c.config, Root: c.layout.Root, Machines: chunk}); err != nil {
				return err
			}
			return started.decoder.Decode(new(bool))
		})
	}
	return starting.Wait()
}

func (c *cluster) startProcess(ctx context.Context, group *[]*process, defaultEnvironment []string, arguments ...string) (*process, error) {
	log, err := os.OpenFile(filepath.Join(c.layout.Root, "bench.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, c.config.Executable, arguments...)
	command.Env, command.Stderr = append(defaultEnvironment, os.Environ()...), log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	started := &process{command, gob.NewEncoder(input), gob.NewDecoder(output)}
	*group = append(*group, started)
	return started, nil
}

func (c *cluster) listWorkers() []*process { return slices.Concat(c.relayWorkers, c.agentWorkers) }

func (c *cluster) killProcesses() {
	processes := append(c.listWorkers(), c.nodes...)
	for _, p := range processes {
		_ = p.command.Process.Kill()
	}
	for _, p := range processes {
		_ = p.command.Wait()
	}
}

// readCPUSeconds returns the user and system time of each group of processes.
func readCPUSeconds(groups ...[]*process) ([]float64, error) {
	seconds := make([]float64, len(groups))
	for i, group := range groups {
		for _, p := range group {
			entry, err := procfs.NewProc(p.command.Process.Pid)
			if err != nil {
				return nil, err
			}
			stat, err := entry.Stat()
			if err != nil {
				return nil, err
			}
			seconds[i] += stat.CPUTime()
		}
	}
	return seconds, nil
}
