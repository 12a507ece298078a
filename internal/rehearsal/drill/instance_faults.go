package drill

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// playInstanceFault kills or freezes those of the fault's instances that have become ready.
func (d *Drill) playInstanceFault(fault *scenario.Fault) {
	d.monitor.flushTable()
	var grants []region.Grant
	for _, id := range fault.SelectInstances(d.cluster.plan.Services[fault.Service].Instances) {
		if state := d.monitor.table.GetState(id); state.Phase.IsOpen() && state.Phase != region.PhaseStarting {
			grants = append(grants, state.Grant)
		}
	}
	d.reportAction("%s: %d instances of %s that have become ready", fault.Action, len(grants), d.cluster.plan.Services[fault.Service].Name)
	if fault.Action == scenario.KillInstance {
		d.killInstances(grants)
		return
	}
	d.signalInstances(grants, syscall.SIGSTOP)
	d.sendHangChange(grants, ipc.KindHang)
	d.scheduleFaultStep(clock.Now(), fault.For, func() {
		d.sendHangChange(grants, ipc.KindResume)
		d.signalInstances(grants, syscall.SIGCONT)
	})
}

// killInstances records the exits itself, so that the checker knows of them although an agent does not.
func (d *Drill) killInstances(grants []region.Grant) {
	signalled := d.signalInstances(grants, syscall.SIGKILL)
	for _, grant := range grants {
		for slices.ContainsFunc(signalled[grant], IsProcessAlive) && clock.Sleep(d.ctx, time.Millisecond) { //nolint:revive // the condition does the work
		}
		if len(signalled[grant]) > 0 || d.config.Services == child.InlineServices {
			d.monitor.pipe.Send(ipc.Header{Kind: ipc.KindPhase, State: region.InstanceState{Grant: grant, Phase: region.PhaseExited}}, nil)
		}
	}
}

// sendHangChange skips real commands, whose probes may not depend on the frozen processes.
func (d *Drill) sendHangChange(grants []region.Grant, kind ipc.Kind) {
	for _, grant := range grants {
		if d.config.Services != child.RealServices {
			d.monitor.pipe.Send(ipc.Header{Kind: kind, State: region.InstanceState{Grant: grant}}, nil)
		}
	}
}

// signalInstances signals the processes that have the environment of one of grants, and returns their PIDs.
func (d *Drill) signalInstances(grants []region.Grant, signal syscall.Signal) map[region.Grant][]int {
	signalled := map[region.Grant][]int{}
	processes, err := procfs.AllProcs()
	d.abortOnError(err)
	for _, process := range processes {
		environment, _ := process.Environ() // unreadable for a process of another user, or one that has exited
		for _, grant := range grants {
			if d.isEnvironmentOf(grant, environment) && syscall.Kill(process.PID, signal) == nil {
				signalled[grant] = append(signalled[grant], process.PID)
			}
		}
	}
	return signalled
}

func (d *Drill) isEnvironmentOf(grant region.Grant, environment []string) bool {
	placement := d.cluster.plan.Instances[grant.Instance]
	isOnMachine := func(variable string) bool {
		return strings.HasPrefix(variable, "LUMEN_DATA_DIRECTORY="+d.machines[placement.Machine].directory+"/")
	}
	return slices.ContainsFunc(environment, isOnMachine) &&
		slices.Contains(environment, "LUMEN_SERVICE="+d.cluster.plan.Services[placement.Service].Name) &&
		slices.Contains(environment, fmt.Sprint("LUMEN_INDEX=", placement.Index)) &&
		slices.Contains(environment, fmt.Sprint("LUMEN_GENERATION=", grant.Generation))
}
