package drill

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/intercept"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// listPossibleFaults returns every fault for which the drill must prepare before it starts a process.
func (c *Config) listPossibleFaults() []scenario.Fault {
	return slices.Concat(c.Scenario.Faults, c.PlayableFaults)
}

// selectInterceptedHosts marks only the hosts that a fault may need, because interception slows each write.
func (d *Drill) selectInterceptedHosts() error {
	for _, fault := range d.config.listPossibleFaults() {
		if !fault.Action.AffectsSystemCalls() {
			continue
		}
		hosts := d.listHosts(nil, d.config.Scenario.ListMachines(&fault, d.config.Manifest))
		if fault.HasNodeTarget() {
			hosts = d.nodes
		}
		for _, h := range hosts {
			directory, err := filepath.EvalSymlinks(h.directory)
			if err != nil {
				return err
			}
			h.interceptor = &intercept.Host{Directory: directory, ExemptFile: filepath.Join(directory, LogFile)}
		}
	}
	return nil
}

// forkHostProcess is forkProcess for a process of h alone.
func (d *Drill) forkHostProcess(h *host, arguments, environment []string) error {
	if h.interceptor == nil {
		return d.forkProcess(h, localcluster.Command{Arguments: arguments, Environment: environment})
	}
	err := d.forkProcess(h, localcluster.Command{Arguments: arguments, Environment: append(environment, child.InterceptVariable+"=1"), HasSocket: true})
	if err != nil {
		return err
	}
	h.interceptor.TakeErrorCount()
	socket := h.Socket // the next process replaces the field
	d.goroutines.Go(func() { d.abortOnError(h.interceptor.Serve(d.ctx, socket)) })
	return nil
}

// beginDegradation plays a fault that leaves the processes of hosts running, and returns the function that ends it.
func (d *Drill) beginDegradation(hosts []*host, fault *scenario.Fault) (end func()) {
	if fault.Action.AffectsSystemCalls() && slices.ContainsFunc(hosts, func(h *host) bool { return h.interceptor == nil }) {
		d.abortOnError(fmt.Errorf("play %s: neither the scenario nor PlayableFaults has a fault of its hosts", fault.Action))
		return func() {}
	}
	played := map[scenario.Action]intercept.Fault{
		scenario.HangDisk: {IsDiskHung: true}, scenario.SlowDisk: {SyncDelay: fault.Delay}, scenario.SlowLaunch: {LaunchDelay: fault.Delay},
		scenario.FillDisk: {DiskError: syscall.ENOSPC}, scenario.ReadOnlyDisk: {DiskError: syscall.EROFS},
	}[fault.Action]
	for _, h := range hosts {
		d.recordHostEvent(h, history.NodeFaultBegin, history.AgentFaultBegin, fault.Action)
		if fault.Action == scenario.CutLeader {
			d.cutLinks(h.node, fault, +1)
		} else {
			h.interceptor.AddFault(played)
		}
		if played.DiskError != 0 {
			h.diskErrorFaultCount++
		}
	}
	return func() {
		for _, h := range hosts {
			if fault.Action == scenario.CutLeader {
				d.cutLinks(h.node, fault, -1)
			} else {
				h.interceptor.RemoveFault(played)
			}
			if played.DiskError != 0 {
				h.diskErrorFaultCount--
			}
			recordEnd := func() { d.recordHostEvent(h, history.NodeFaultEnd, history.AgentFaultEnd, fault.Action) }
			if fault.Action == scenario.SlowLaunch { // its last execve, which no check follows, returns that much later
				d.scheduleFaultStep(clock.Now(), d.config.Speed.ToScenario(fault.Delay), recordEnd)
			} else {
				recordEnd()
			}
		}
		d.reconcileHosts(hosts)
	}
}

func (d *Drill) recordHostEvent(h *host, nodeKind, machineKind history.Kind, action scenario.Action) {
	if h.isNode() {
		d.recordEvent(history.Event{Kind: nodeKind, Node: h.node, Detail: string(action)})
	} else {
		d.recordEvent(history.Event{Kind: machineKind, Machine: h.machine, Detail: string(action)})
	}
}

func (d *Drill) cutLinks(node region.NodeID, fault *scenario.Fault, change int32) {
	for _, machine := range d.config.Scenario.ListMachines(fault, d.config.Manifest) {
		d.monitor.table.GetCutCount(node, machine).Add(change)
	}
}

// restartAfterDiskError reports whether a ledger node has exited after an injected error of its disk, as it must
// when it cannot write its log. It is started again once the disk works, as its supervisor would do.
func (d *Drill) restartAfterDiskError(h *host) bool {
	if !h.isNode() || h.interceptor == nil || h.interceptor.TakeErrorCount() == 0 {
		return false
	}
	if h.diskErrorFaultCount == 0 {
		d.reconcileHosts([]*host{h})
	}
	return true
}
