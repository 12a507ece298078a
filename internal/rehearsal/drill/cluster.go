package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/fake"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
)

// programName is the argv[0] of every child process.
const programName = "lumen"

// cluster is what survives a power cut: addresses, directories and the cleaner process.
type cluster struct {
	declared         *manifest.Manifest // with loopback addresses
	plan             *plan.Plan
	reservation      localcluster.Reservation
	executable       string
	runtimeDirectory string
	layout           datadir.Layout
	operator         *client.Operator
	// runCleanup lets the cleaner do its work, and waits for it.
	runCleanup func() error
}

// create must be followed by close, also after an error.
func (c *cluster) create(ctx context.Context, config Config) (err error) {
	if err := checkLimits(config, readHostLimits()); err != nil {
		return err
	}
	options := localcluster.AddressOptions{MapAll: config.MapAllAddresses, ReservesInstancePorts: config.Services == child.RealServices}
	if c.declared, c.reservation, err = localcluster.AssignAddresses(config.LedgerManifest, options); err != nil {
		return err
	}
	c.plan = plan.Compile(c.declared)
	if config.Services == child.RealServices {
		if err := c.checkCommands(); err != nil {
			return err
		}
	}
	if c.executable, err = os.Executable(); err != nil {
		return err
	}
	c.executable = cmp.Or(config.Executable, c.executable)
	if c.runtimeDirectory, err = child.CreateRuntimeDirectory(); err != nil {
		return err
	}
	if err := c.startCleaner(); err != nil {
		return errors.Join(fmt.Errorf("start the cleaner process: %w", err), os.RemoveAll(c.runtimeDirectory))
	}
	directory, err := filepath.Abs(cmp.Or(config.Directory, c.runtimeDirectory))
	if err != nil {
		return err
	}
	if c.layout, err = datadir.CreateContext(ctx, directory, c.declared, c.plan); err != nil {
		return err
	}
	hasUser := func(service manifest.Service) bool { return service.Launch.User != "" }
	if config.Services == child.RealServices && os.Geteuid() == 0 && slices.ContainsFunc(c.declared.Services, hasUser) {
		if err := supervisor.PermitSearch(directory, c.layout.GetMachineDirectory("")); err != nil {
			return err
		}
	}
	c.operator, err = client.NewOperator(c.layout.GetOperatorConfigPath())
	return err
}

func (c *cluster) close() (err error) {
	if c.operator != nil {
		c.operator.Close()
	}
	if c.runCleanup != nil {
		if err = c.runCleanup(); err != nil {
			err = fmt.Errorf("clean up %s: %w", c.runtimeDirectory, err)
		}
	}
	c.reservation.Release()
	return err
}

func (c *cluster) checkCommands() error {
	for id, service := range c.declared.Services {
		isLaunched := c.plan.Services[id].Admission == plan.Admitted && len(service.Instances) > 0
		if isLaunched && len(service.Launch.Command) == 0 && !service.Type.HasOtherSupervisor() {
			return fmt.Errorf("%v: service %q has no command, which --services real needs", service.Position, service.Name)
		}
	}
	return nil
}

// startCleaner starts the process that cleans up even if the drill is killed. Its own session keeps
// it from the signals of the drill's terminal and process group.
func (c *cluster) startCleaner() error {
	cleaner := &exec.Cmd{
		Path: c.executable, Args: c.buildArguments(child.CleanerRole, len(c.plan.Machines)),
		Stderr: os.Stderr, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	input, err := cleaner.StdinPipe()
	if err != nil {
		return err
	}
	if err := cleaner.Start(); err != nil {
		return err
	}
	c.runCleanup = func() error { return errors.Join(input.Close(), cleaner.Wait()) }
	return nil
}

func (c *cluster) buildArguments(role string, number int) []string {
	return []string{programName, child.CommandName, role, c.runtimeDirectory, strconv.Itoa(number)}
}

func (c *cluster) buildSettings(config Config, isUntimed bool) child.Settings {
	settings := child.Settings{
		Executable: c.executable, Services: config.Services, Speed: config.Speed, Policy: config.Policy, DisabledInferences: config.DisabledInferences, IsUntimed: isUntimed,
		AgentOptions:        config.AgentOptions,
		SingleThreadedFakes: config.SingleThreadedFakes,
		RunsFenceCommand:    config.RunsFenceCommand || config.Services == child.RealServices,
	}
	if config.Services != child.RealServices {
		settings.IsModelled, settings.Lookups = config.Scenario.AffectsStarts(), map[region.ServiceID][]fake.Dependency{}
		for service, targets := range config.Scenario.ListLookups() {
			settings.Lookups[service] = column.Map(targets, func(id region.ServiceID) fake.Dependency {
				return fake.Dependency{Service: id, Name: c.plan.Services[id].Name}
			})
		}
	}
	for _, node := range c.layout.Cluster.Nodes {
		settings.NodeDirectories = append(settings.NodeDirectories, c.layout.GetNodeDirectory(node.Name))
		settings.NodeAddresses = append(settings.NodeAddresses, node.RaftEndpoint.Addr())
	}
	for _, machine := range c.plan.Machines {
		settings.Machines = append(settings.Machines, child.Machine{Directory: c.layout.GetMachineDirectory(machine.Name), Address: machine.Address})
	}
	return settings
}

// locateNodeDisk returns the directory of a node's log and snapshots, and that of their copy.
func (c *cluster) locateNodeDisk(node region.NodeID) (current, saved string) {
	name := c.layout.Cluster.Nodes[node-1].Name
	directory := datadir.Directory{Path: c.layout.GetNodeDirectory(name)}
	return directory.GetRaftDirectory(), filepath.Join(c.runtimeDirectory, "rollback", name)
}

// saveNodeDisks copies the disks as they are at power-on. No node may be running.
func (c *cluster) saveNodeDisks() error {
	for _, node := range c.layout.Cluster.Nodes {
		current, saved := c.locateNodeDisk(node.ID)
		if err := os.CopyFS(saved, os.DirFS(current)); err != nil {
			return fmt.Errorf("copy the disk of ledger node %s: %w", node.Name, err)
		}
	}
	return nil
}

// wipeNodeDisk leaves a killed node nothing but its configuration, plan and credentials.
func (c *cluster) wipeNodeDisk(node region.NodeID) error {
	current, _ := c.locateNodeDisk(node)
	return os.RemoveAll(current)
}

// rollBackNodeDisk gives a killed node its disk of power-on.
func (c *cluster) rollBackNodeDisk(node region.NodeID) error {
	current, saved := c.locateNodeDisk(node)
	return errors.Join(c.wipeNodeDisk(node), os.CopyFS(current, os.DirFS(saved)))
}
