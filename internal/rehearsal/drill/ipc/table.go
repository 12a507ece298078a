package ipc

import (
	"sync/atomic"
	"syscall"
	"unsafe"

	"lumen.example/lumen.git/internal/base/region"
)

// Table is the part of the scenario's truth that spans processes and boots.
type Table struct {
	Instances []Instance     // indexed by region.InstanceID; GetInstance also takes a replacement or a preparation
	Services  []Service      // indexed by region.ServiceID
	cutCounts []atomic.Int32 // by machine, then by node
	// The partitions, indexed by region.MachineID and by region.NodeID minus 1.
	IsMachineIsolated, IsNodeIsolated []atomic.Bool
	IsMachineBooted                   []atomic.Bool

	preparations     []Instance // by the instance that each prepares
	replacements     []replacementRow
	replacementCount *atomic.Int64
	memory           []byte
}

// Service says what keeps the starts of a service from finishing.
type Service struct {
	// MissingMembers is how many more instances must run before any is ready.
	MissingMembers atomic.Int32
	IsBlocked      atomic.Bool // a hard dependency is gone
	IsHeld         atomic.Bool // by a test
	FailsProbes    atomic.Bool // it has collapsed
	// MayFailProbes says that FailsProbes can become true. It is constant once a child process exists.
	MayFailProbes bool

	// The behavior of each replacement, which is constant once one can be launched.
	ReplacementFailures int32
	ReplacementDuration Nanoseconds
}

// GetCutCount returns the number of active faults that drop the traffic between node and machine.
func (t *Table) GetCutCount(node region.NodeID, machine region.MachineID) *atomic.Int32 {
	return &t.cutCounts[int(machine)*len(t.IsNodeIsolated)+int(node)-1]
}

// Instance is the true behavior of an instance, and its latest attempt in its machine's current boot.
type Instance struct {
	StartDuration     Nanoseconds  // constant once a child process exists
	RemainingFailures atomic.Int32 // decremented by each attempt that fails
	IsFaultTarget     bool         // a fault may kill or freeze it; constant once a child process exists

	// The drill derives these from the messages, so they agree with the history wherever an agent is killed.
	PhaseTime         atomic.Int64
	generation, phase atomic.Uint32
	machine           atomic.Uint32 // a plan change may give the row to an instance of another machine
	IsHung            atomic.Bool
	IsBlocked         atomic.Bool // a hard dependency with scope: machine is gone

	// These pass on the decisions of the drill's model of true dependencies and capacities.
	outcome atomic.Uint64 // the generation, above the lowest bit, and whether that start fails
	// DueLookups has a bit for each of the service's lookups that the start must send, by index modulo 64.
	DueLookups atomic.Uint64
}

// SetOutcome lets the start of generation go on, or makes it fail.
func (i *Instance) SetOutcome(generation region.Generation, fails bool) {
	outcome := uint64(generation) << 1
	if fails {
		outcome |= 1
	}
	i.outcome.Store(outcome)
}

// GetOutcome returns what SetOutcome has stored for generation.
func (i *Instance) GetOutcome(generation region.Generation) (fails, isDecided bool) {
	outcome := i.outcome.Load()
	return outcome&1 != 0, outcome>>1 == uint64(generation)
}

// GetState returns the latest attempt of instance. It is consistent while that instance sends no message.
func (t *Table) GetState(instance region.InstanceID) region.InstanceState {
	entry := t.GetInstance(instance)
	grant := region.Grant{Instance: instance, Generation: region.Generation(entry.generation.Load())}
	return region.InstanceState{Grant: grant, Phase: region.Phase(entry.phase.Load())}
}

// GetHostedState is GetState, but returns PhaseIdle for an attempt of another machine. An agent with an outdated plan
// holds the IDs of its former instances.
func (t *Table) GetHostedState(instance region.InstanceID, machine region.MachineID) region.InstanceState {
	// SetState stores the machine first, so it is read last.
	if state := t.GetState(instance); t.GetInstance(instance).machine.Load() == uint32(machine) {
		return state
	}
	return region.InstanceState{Grant: region.Grant{Instance: instance}}
}

// SetState stores the latest attempt of an instance, which entered its phase on machine at phaseTime.
func (t *Table) SetState(state region.InstanceState, machine region.MachineID, phaseTime Nanoseconds) {
	entry := t.GetInstance(state.Instance)
	entry.machine.Store(uint32(machine))
	entry.generation.Store(uint32(state.Generation))
	entry.phase.Store(uint32(state.Phase))
	entry.PhaseTime.Store(int64(phaseTime))
}

// Dimensions is the start of a table's file.
type Dimensions struct{ InstanceCount, ServiceCount, MachineCount, NodeCount int64 }

// CreateTable creates and maps a table of zeros.
func CreateTable(runtimeDirectory string, dimensions Dimensions) (*Table, error) {
	descriptor, err := syscall.Open(runtimeDirectory+TableFile, syscall.O_RDWR|syscall.O_CREAT|syscall.O_EXCL|syscall.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, err
	}
	defer syscall.Close(descriptor)
	header := unsafe.Slice((*byte)(unsafe.Pointer(&dimensions)), unsafe.Sizeof(dimensions))
	if _, err := syscall.Write(descriptor, header); err != nil {
		return nil, err
	}
	size := int64(len(header)) + int64(unsafe.Sizeof(atomic.Int64{})) +
		dimensions.InstanceCount*int64(2*unsafe.Sizeof(Instance{})+unsafe.Sizeof(replacementRow{})) +
		dimensions.ServiceCount*int64(unsafe.Sizeof(Service{})) +
		dimensions.MachineCount*dimensions.NodeCount*int64(unsafe.Sizeof(atomic.Int32{})) +
		(2*dimensions.MachineCount+dimensions.NodeCount)*int64(unsafe.Sizeof(atomic.Bool{}))
	if err := syscall.Ftruncate(descriptor, size); err != nil {
		return nil, err
	}
	return OpenTable(runtimeDirectory)
}

// OpenTable maps the table of a running drill.
func OpenTable(runtimeDirectory string) (*Table, error) {
	descriptor, err := syscall.Open(runtimeDirectory+TableFile, syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer syscall.Close(descriptor)
	var stat syscall.Stat_t
	if err := syscall.Fstat(descriptor, &stat); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(descriptor, 0, int(stat.Size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	table := &Table{memory: memory}
	dimensions := takeSlice[Dimensions](&memory, 1)[0]
	table.Instances = takeSlice[Instance](&memory, dimensions.InstanceCount)
	table.replacementCount = &takeSlice[atomic.Int64](&memory, 1)[0]
	table.replacements = takeSlice[replacementRow](&memory, dimensions.InstanceCount)
	table.preparations = takeSlice[Instance](&memory, dimensions.InstanceCount)
	table.Services = takeSlice[Service](&memory, dimensions.ServiceCount)
	table.cutCounts = takeSlice[atomic.Int32](&memory, dimensions.MachineCount*dimensions.NodeCount)
	table.IsMachineIsolated = takeSlice[atomic.Bool](&memory, dimensions.MachineCount)
	table.IsMachineBooted = takeSlice[atomic.Bool](&memory, dimensions.MachineCount)
	table.IsNodeIsolated = takeSlice[atomic.Bool](&memory, dimensions.NodeCount)
	return table, nil
}

// takeSlice removes count elements from the start of memory.
func takeSlice[Element any](memory *[]byte, count int64) []Element {
	first := (*Element)(unsafe.Pointer(unsafe.SliceData(*memory)))
	*memory = (*memory)[count*int64(unsafe.Sizeof(*first)):]
	return unsafe.Slice(first, count)
}

// Close unmaps the table. It must follow every other use.
func (t *Table) Close() error { return syscall.Munmap(t.memory) }
