package drill

import (
	"context"
	"fmt"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// GetLayout returns the cluster's directories and the endpoints of its ledger nodes.
func (d *Drill) GetLayout() datadir.Layout { return d.cluster.layout }

// GetPlan returns the cluster's plan, which has the machines' loopback addresses.
func (d *Drill) GetPlan() *plan.Plan { return d.cluster.plan }

// GetOperator returns a client of the cluster's operator API. Close closes it.
func (d *Drill) GetOperator() *client.Operator { return d.cluster.operator }

// GetProgress returns the counts after every event that was recorded before the call.
func (d *Drill) GetProgress() rehearsal.Progress {
	d.execute(d.monitor.flush)
	return d.monitor.getProgress()
}

// FindLeader waits until a ledger node leads.
func (d *Drill) FindLeader(ctx context.Context) (region.NodeID, error) {
	for {
		status, err := d.cluster.operator.GetLedgerStatus(ctx)
		if err != nil {
			return 0, fmt.Errorf("wait for a leader: %w", err)
		}
		for _, node := range d.cluster.layout.Cluster.Nodes {
			if node.Name == status.Leader {
				return node.ID, nil
			}
		}
		clock.Sleep(ctx, tickInterval)
	}
}

// PlayFault plays fault now, as if the scenario had it at this time.
func (d *Drill) PlayFault(fault scenario.Fault) { d.execute(func() { d.playFault(&fault) }) }

// ReleaseStarts ends the hold of Config.HeldServices.
func (d *Drill) ReleaseStarts() {
	for _, id := range d.config.HeldServices {
		d.monitor.table.Services[id].IsHeld.Store(false)
	}
}

// BeginFault applies action to exactly the given ledger nodes and machines, whatever their roles,
// until endFault is called. The action must take no argument and no instance, and not be cut_leader.
func (d *Drill) BeginFault(action scenario.Action, nodes []region.NodeID, machines []region.MachineID) (endFault func()) {
	hosts := d.listHosts(nodes, machines)
	var end func()
	d.execute(func() { end = d.beginHostFault(hosts, &scenario.Fault{Action: action}) })
	return func() { d.execute(end) }
}

// GetNodePID returns the process ID of a ledger node, or 0 if it is down.
func (d *Drill) GetNodePID(node region.NodeID) (pid int) {
	d.execute(func() { pid = d.nodes[node-1].PID })
	return pid
}

// GetAgentPID returns the process ID of a machine's agent, or 0 if it is down.
func (d *Drill) GetAgentPID(machine region.MachineID) (pid int) {
	d.execute(func() { pid = d.machines[machine].PID })
	return pid
}

// GetFakePID returns the process ID of an instance's fake, or 0 if it has none.
func (d *Drill) GetFakePID(instance region.InstanceID) int {
	d.monitor.instanceMutex.Lock()
	defer d.monitor.instanceMutex.Unlock()
	if live := *d.monitor.instances.live.Get(instance); len(live) > 0 {
		return live[0].pid
	}
	return 0
}

// BuildNodeCommand returns the command line that restarts a ledger node which the user has killed.
// That process exits when the drill ends.
func (d *Drill) BuildNodeCommand(node region.NodeID) []string {
	arguments := d.cluster.buildArguments(child.NodeRole, int(node))
	arguments[0] = d.cluster.executable
	return arguments
}

// LookUp is hostrecord.LookupClient.LookUp, with the result recorded for the checker of this drill.
func (d *Drill) LookUp(ctx context.Context, machine region.MachineID, service region.ServiceID, wait time.Duration) (_ *history.Lookup, statusCode int) {
	return d.lookups.LookUp(ctx, machine, service, wait)
}
