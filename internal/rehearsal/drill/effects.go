package drill

import (
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// effect is what a fault does to a host while it lasts.
type effect int

const (
	unpowered effect = iota
	killed
	paused
	isolated
	effectCount
)

func getEffect(action scenario.Action) effect {
	switch action {
	case scenario.PowerCut:
		return unpowered
	case scenario.PauseLeader, scenario.PauseAgent:
		return paused
	case scenario.IsolateLeader, scenario.Isolate:
		return isolated
	default:
		return killed
	}
}

// beginFault applies action to hosts. The checker takes a recorded fault of an agent as possible and
// that of a node as certain, so the first is recorded before it takes effect and the second after.
func (d *Drill) beginFault(hosts []*host, action scenario.Action) {
	d.reapHosts(hosts) // the fault must not hide an earlier crash
	for _, h := range hosts {
		h.faultCounts[getEffect(action)]++
		if !h.isNode() && action != scenario.PowerCut {
			d.recordEvent(history.Event{Kind: history.AgentFaultBegin, Machine: h.machine, Detail: string(action)})
		}
	}
	if action == scenario.PowerCut {
		d.abortOnError(d.killHosts(hosts))
	}
	d.reconcileHosts(hosts)
	for _, h := range hosts {
		switch {
		case h.isNode():
			d.recordEvent(history.Event{Kind: history.NodeFaultBegin, Node: h.node, Detail: string(action)})
			d.abortOnError(d.damageDisk(h, action))
		case action == scenario.PowerCut:
			h.powerCycle++
			if h.bootID != "" {
				h.bootID = ""
				d.recordEvent(history.Event{Kind: history.MachinePowerOff, Machine: h.machine})
				d.monitor.table.IsMachineBooted[h.machine].Store(false)
			}
		}
	}
}

func (d *Drill) damageDisk(node *host, action scenario.Action) error {
	switch action {
	case scenario.WipeFollower:
		return d.cluster.wipeNodeDisk(node.node)
	case scenario.RollbackFollower:
		return d.cluster.rollBackNodeDisk(node.node)
	default:
		return nil
	}
}

// endFault undoes one beginFault with the same arguments.
func (d *Drill) endFault(hosts []*host, action scenario.Action) {
	now := clock.Now()
	for _, h := range hosts {
		h.faultCounts[getEffect(action)]--
		switch {
		case h.isNode():
			d.recordEvent(history.Event{Kind: history.NodeFaultEnd, Node: h.node, Detail: string(action)})
		case action != scenario.PowerCut:
			d.recordEvent(history.Event{Kind: history.AgentFaultEnd, Machine: h.machine, Detail: string(action)})
		case h.faultCounts[unpowered] == 0:
			d.scheduleBoot(now, h)
		}
	}
	d.reconcileHosts(hosts)
}
