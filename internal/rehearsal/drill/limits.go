package drill

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
)

// resource is the unit of a limit.
type resource string

const (
	tasks              resource = "PIDs (processes and threads)"
	processDescriptors resource = "descriptors in one process"
	hostDescriptors    resource = "open files"
	memoryMebibytes    resource = "MiB of memory"
)

// hostLimit is what one limit of the host leaves for the drill.
type hostLimit struct {
	name      string
	resource  resource
	available int64
}

// processCost is the measured size of one process, rounded up (journal/drill-fake-processes.md).
type processCost struct{ tasks, descriptors, memoryKibibytes int64 }

var (
	agentCost       = processCost{tasks: 10, descriptors: 24, memoryKibibytes: 12 << 10}
	sharedAgentCost = processCost{descriptors: 14, memoryKibibytes: 800}
	// nodeCost also stands for the drill itself and for the cleaner.
	nodeCost      = processCost{tasks: 12 + int64(runtime.NumCPU()), descriptors: 256, memoryKibibytes: 64 << 10}
	instanceCosts = map[child.ServiceMode]processCost{
		child.FakeServices:   {tasks: 5, descriptors: 8, memoryKibibytes: 1200},
		child.InlineServices: {memoryKibibytes: 4},
		child.RealServices:   {tasks: 1, descriptors: 4, memoryKibibytes: 256}, // the least that any program needs
	}
)

// checkLimits returns an error that names the first limit that cannot hold the region.
func checkLimits(config Config, limits []hostLimit) error {
	declared, services := config.Manifest, config.Services
	machineCount := int64(len(declared.Machines))
	hostedCounts := make([]int64, machineCount)
	var instanceCount, maxHostedCount int64
	for _, service := range declared.Services {
		for _, instance := range service.Instances {
			hostedCounts[instance.Machine]++
			instanceCount, maxHostedCount = instanceCount+1, max(maxHostedCount, hostedCounts[instance.Machine])
		}
	}
	var total processCost
	addProcesses := func(count int64, cost processCost) {
		total.tasks += count * cost.tasks
		total.descriptors += count * cost.descriptors
		total.memoryKibibytes += count * cost.memoryKibibytes
	}
	addProcesses(int64(len(declared.Orchestrator.Nodes))+2, nodeCost)
	// The drill and the leader hold two for each machine.
	maxDescriptorCount := 2 * machineCount
	if config.AgentsPerProcess > 1 {
		addProcesses(machineCount, sharedAgentCost)
		maxDescriptorCount = max(min(maxDescriptorCount, localcluster.MaxLockCount), min(machineCount, int64(config.AgentsPerProcess))*sharedAgentCost.descriptors)
	} else {
		addProcesses(machineCount, agentCost)
	}
	instanceCost := instanceCosts[services]
	if config.SingleThreadedFakes {
		instanceCost.tasks = min(instanceCost.tasks, 1)
	}
	addProcesses(instanceCount, instanceCost)
	advice := "raise the limit, or use a smaller region or --services inline"
	if services == child.InlineServices {
		maxHostedCount, advice = 0, "raise the limit, or use a smaller region or lumen simulate"
	}
	needed := map[resource]int64{
		tasks: total.tasks, hostDescriptors: total.descriptors, memoryMebibytes: total.memoryKibibytes >> 10,
		// An agent holds one for each process.
		processDescriptors: nodeCost.descriptors + max(maxDescriptorCount, maxHostedCount),
	}
	for _, limit := range limits {
		if needed[limit.resource] > limit.available {
			if limit.resource == tasks && instanceCost.tasks > 1 {
				advice = "raise the limit, or use a smaller region, --single-threaded-fakes or --services inline"
			}
			return fmt.Errorf("a drill of %d machines and %d %s instances needs about %d %s, but %s leaves %d; %s",
				machineCount, instanceCount, services, needed[limit.resource], limit.resource, limit.name, limit.available, advice)
		}
	}
	return nil
}

// readHostLimits omits the limits that this host does not have or does not show.
func readHostLimits() []hostLimit {
	var limits []hostLimit
	addFileLimit := func(path string, unit resource, used int64, shift int) {
		if limit, found := readNumber(path); found {
			limits = append(limits, hostLimit{fmt.Sprintf("%s (%d)", path, limit), unit, (limit - used) >> shift})
		}
	}
	addResourceLimit := func(name string, which int, unit resource) {
		var limit unix.Rlimit
		if unix.Getrlimit(which, &limit) == nil && limit.Cur < math.MaxInt64 {
			limits = append(limits, hostLimit{name, unit, int64(limit.Cur)})
		}
	}
	taskCount := countTasks()
	addFileLimit("/proc/sys/kernel/pid_max", tasks, taskCount, 0)
	addFileLimit("/proc/sys/kernel/threads-max", tasks, taskCount, 0)
	if os.Getuid() != 0 {
		addResourceLimit("RLIMIT_NPROC (ulimit -u)", unix.RLIMIT_NPROC, tasks)
	}
	addResourceLimit("RLIMIT_NOFILE (ulimit -Hn)", unix.RLIMIT_NOFILE, processDescriptors) // Go has raised the soft limit
	openFileCount, _ := readNumber("/proc/sys/fs/file-nr")
	addFileLimit("/proc/sys/fs/file-max", hostDescriptors, openFileCount, 0)

	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return limits
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailable != nil {
		limits = append(limits, hostLimit{"MemAvailable in /proc/meminfo", memoryMebibytes, int64(*memory.MemAvailable >> 10)})
	}
	self, _ := proc.Self()
	groups, _ := self.Cgroups()
	for _, group := range groups {
		root := filepath.Join("/sys/fs/cgroup", strings.Join(group.Controllers, ","))
		for directory := filepath.Join(root, group.Path); strings.HasPrefix(directory, root); directory = filepath.Dir(directory) {
			usedCount, _ := readNumber(directory + "/pids.current")
			addFileLimit(directory+"/pids.max", tasks, usedCount, 0)
			addFileLimit(directory+"/memory.max", memoryMebibytes, 0, 20)
			addFileLimit(directory+"/memory.limit_in_bytes", memoryMebibytes, 0, 20)
		}
	}
	return limits
}

// readNumber returns the first field of a file.
func readNumber(path string) (number int64, found bool) {
	content, _ := os.ReadFile(path)
	_, err := fmt.Sscan(string(content), &number)
	return number, err == nil
}

// countTasks returns the number of threads on the host, or 0 if it is unknown.
func countTasks() int64 {
	content, _ := os.ReadFile("/proc/loadavg")
	_, fields, _ := strings.Cut(string(content), "/")
	field, _, _ := strings.Cut(fields, " ")
	count, _ := strconv.ParseInt(field, 10, 64)
	return count
}
