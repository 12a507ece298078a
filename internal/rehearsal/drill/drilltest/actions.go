package drilltest

import (
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

// FindMachine returns the ID of a declared machine.
func (c *Cluster) FindMachine(name string) region.MachineID {
	machines := c.GetPlan().Machines
	return findID(c, name, len(machines), func(id region.MachineID) string { return machines[id].Name })
}

// FindService returns the ID of a declared service.
func (c *Cluster) FindService(name string) region.ServiceID {
	return findID(c, name, len(c.GetPlan().Services), c.GetPlan().GetServiceName)
}

// FindInstance returns the ID of the declared instance SERVICE/INDEX.
func (c *Cluster) FindInstance(name string) region.InstanceID {
	return findID(c, name, len(c.GetPlan().Instances), c.GetPlan().FormatInstance)
}

func findID[ID ~uint32](c *Cluster, name string, count int, getName func(ID) string) ID {
	for id := range ID(count) {
		if getName(id) == name {
			return id
		}
	}
	c.t.Fatalf("the manifest does not declare %q", name)
	return 0
}

// WaitUntil polls condition for at most Timeout.
func (c *Cluster) WaitUntil(condition func() bool) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, Timeout, condition)
}

// WaitForEvent waits until the instance SERVICE/INDEX has had count events of kind, and returns the last of them.
func (c *Cluster) WaitForEvent(instance string, kind history.Kind, count int) history.Event {
	c.t.Helper()
	c.WaitUntil(func() bool { return len(c.ListInstanceEvents(instance, kind)) >= count })
	return c.ListInstanceEvents(instance, kind)[count-1]
}

// WaitForLeader returns the leader, and all other ledger nodes.
func (c *Cluster) WaitForLeader() (leader region.NodeID, others []region.NodeID) {
	c.t.Helper()
	leader, err := c.FindLeader(c.newContext())
	failOnError(c.t, err)
	for _, node := range c.GetLayout().Cluster.Nodes {
		if node.ID != leader {
			others = append(others, node.ID)
		}
	}
	return leader, others
}

// GetStatus returns what lumen status shows.
func (c *Cluster) GetStatus() *client.Status {
	c.t.Helper()
	status, err := c.GetOperator().GetStatus(c.t.Context())
	failOnError(c.t, err)
	return status
}

// BeginNodeFault kills, pauses, isolates, wipes or rolls back ledger nodes until endFault is called.
func (c *Cluster) BeginNodeFault(action scenario.Action, nodes ...region.NodeID) (endFault func()) {
	c.t.Logf("%s: ledger nodes %v", action, nodes)
	defer c.GetProgress() // flushes the fault's events
	return c.BeginFault(action, nodes, nil)
}

// BeginMachineFault cuts the power of machines, or kills, pauses or isolates their agents, until endFault is called.
func (c *Cluster) BeginMachineFault(action scenario.Action, machines ...string) (endFault func()) {
	c.t.Logf("%s: machines %v", action, machines)
	defer c.GetProgress() // flushes the fault's events
	return c.BeginFault(action, nil, column.Map(machines, c.FindMachine))
}

// LookUpService is Drill.LookUp with names.
func (c *Cluster) LookUpService(machine, service string, wait time.Duration) (_ *history.Lookup, statusCode int) {
	return c.LookUp(c.t.Context(), c.FindMachine(machine), c.FindService(service), wait)
}
