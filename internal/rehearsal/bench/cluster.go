package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
)

// WorkerCommand is the hidden subcommand that calls RunWorker.
const WorkerCommand = "bench-worker"

const (
	// maxAgentsPerWorker keeps a worker below about 15,000 descriptors.
	maxAgentsPerWorker = 1250
	// maxEmbeddedGroupsPerWorker does the same for embedded agents with discovery sockets.
	maxEmbeddedGroupsPerWorker = 20
	// maxStartingAgents keeps the setup from overloading the host (journal/bench.md).
	maxStartingAgents = 5000
	// On a saturated host the agents would otherwise starve the relays and nodes, which have their own hosts in a real region.
	relayNiceness, agentNiceness = 3, 10
)

type process struct {
	encoder     *gob.Encoder
	decoder     *gob.Decoder
	clockOffset time.Duration // of another host
}

// cluster is the workers of a run. Relays have their own, which separates their CPU time.
type cluster struct {
	config                            Config
	layout                            datadir.Layout
	nodes, relayWorkers, agentWorkers []*process
	processes                         []*process // all of these, each once
	relayCount                        int
	reapers                           sync.WaitGroup
}

// startProcesses returns once all instances are granted. The processes are killed when ctx ends.
func (c *cluster) startProcesses(ctx context.Context, compiled *plan.Plan) error {
	for _, node := range c.layout.Cluster.Nodes[len(c.config.NodeHosts):] {
		if _, err := c.startProcess(ctx, &c.nodes, workerConfig{Node: node.Name}, 0); err != nil {
			return err
		}
	}
	sets := c.divideMachines(compiled)
	if c.config.HostCount > 0 {
		return c.startHosts(ctx, compiled, sets)
	}
	return c.startMachines(ctx, sets[0])
}

// machineSet is the machines of some relay groups. Relays holds the first candidate of each.
type machineSet struct{ Relays, Others []region.MachineID }

// divideMachines returns one set per host.
func (c *cluster) divideMachines(compiled *plan.Plan) []machineSet {
	sets := make([]machineSet, max(1, c.config.HostCount))
	for id := range region.MachineID(len(compiled.Machines)) {
		group, set := compiled.GetRelayGroup(id), &sets[c.relayCount%len(sets)]
		if slices.Index(group.Candidates, id) != 0 {
			continue
		}
		c.relayCount++
		set.Relays = append(set.Relays, id)
		if !c.config.HasEmbeddedAgents {
			set.Others = append(set.Others, slices.DeleteFunc(slices.Clone(group.Machines), func(other region.MachineID) bool { return other == id })...)
		}
	}
	return sets
}

func (c *cluster) startMachines(ctx context.Context, machines machineSet) error {
	if err := c.startWorkers(ctx, &c.relayWorkers, machines.Relays, relayNiceness); err != nil {
		return err
	}
	return c.startWorkers(ctx, &c.agentWorkers, machines.Others, agentNiceness)
}

// startWorkers returns once all instances of machines are granted.
func (c *cluster) startWorkers(ctx context.Context, group *[]*process, machines []region.MachineID, niceness int) error {
	workerCount := runtime.NumCPU()
	if !c.config.HasEmbeddedAgents {
		workerCount = max(1, workerCount/2) // for the relays, and as many for the agents
	}
	machinesPerWorker := min(maxAgentsPerWorker, max(0, len(machines)-1)/workerCount+1)
	if c.config.HasEmbeddedAgents && c.config.LookupCount > 0 {
		machinesPerWorker = min(machinesPerWorker, maxEmbeddedGroupsPerWorker)
	}
	var starting errgroup.Group
	starting.SetLimit(maxStartingAgents / machinesPerWorker)
	for chunk := range slices.Chunk(machines, machinesPerWorker) {
		// Dozens of workers with several threads each would spend their time waking them.
		started, err := c.startProcess(ctx, group, workerConfig{Machines: chunk}, niceness, "GOMAXPROCS=1")
		if err != nil {
			return err
		}
		starting.Go(func() error { return started.decoder.Decode(new(bool)) })
	}
	return starting.Wait()
}

func (c *cluster) startProcess(ctx context.Context, group *[]*process, config workerConfig, niceness int, environment ...string) (*process, error) {
	worker, err := localcluster.Command{
		Executable: c.config.Executable, Arguments: []string{"lumen", WorkerCommand}, Environment: environment,
		LogPath: filepath.Join(c.layout.Root, localcluster.LogFile), HasSocket: true, Niceness: niceness,
	}.Start()
	if err != nil {
		return nil, err
	}
	c.reapers.Go(func() {
		defer worker.Socket.Close()
		<-ctx.Done()
		worker.Stop(syscall.SIGKILL)
	})
	started := c.addProcess(worker.Socket, group)
	config.Config = c.config
	return started, started.encoder.Encode(config)
}

func (c *cluster) addProcess(socket io.ReadWriter, group *[]*process) *process {
	added := &process{encoder: gob.NewEncoder(socket), decoder: gob.NewDecoder(socket)}
	c.processes, *group = append(c.processes, added), append(*group, added)
	return added
}

// collectSamples starts the load, and returns after its end.
func (c *cluster) collectSamples(start loadStart) (nodes []samples, relays, agents samples, err error) {
	for _, worker := range c.processes {
		err = cmp.Or(err, worker.encoder.Encode(loadStart{start.Time.Add(worker.clockOffset), start.Leader}))
	}
	readSamples := func(worker *process) (collected samples) {
		if err == nil {
			err = worker.decoder.Decode(&collected)
		}
		return collected
	}
	nodes = column.Map(c.nodes, readSamples)
	relays, agents = sumSamples(column.Map(c.relayWorkers, readSamples)), sumSamples(column.Map(c.agentWorkers, readSamples))
	return nodes, relays, agents, err
}
