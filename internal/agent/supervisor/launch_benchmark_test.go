package supervisor

import (
	"crypto/rand"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	machineInstanceCount = 52       // as in a generated region
	agentHeapBytes       = 32 << 20 // the cost of a fork grows with it
)

// readProcessCPUTime sums the time of all threads of pids, in the kernel too.
func readProcessCPUTime(b *testing.B, pids ...int) (total time.Duration) {
	for _, pid := range pids {
		const schedulerClock = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
		var value unix.Timespec
		requireSuccess(b, unix.ClockGettime(int32(^pid<<3|schedulerClock), &value))
		total += time.Duration(value.Nano())
	}
	return total
}

func readReapedCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_CHILDREN, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// launchCosts holds CPU times by the name of their metric.
type launchCosts map[string]time.Duration

// BenchmarkLaunch reports the CPU time from a grant to its ready report, for each instance of a machine. The total is that of the
// agent, the state holder and the children. "bare" is the total of a vfork and execve of the same program.
// "open" is for a whole machine: Open after a reboot, and the start of the holder.
func BenchmarkLaunch(b *testing.B) {
	program := filepath.Join(b.TempDir(), "notify")
	if output, err := exec.CommandContext(b.Context(), "cc", "-O2", "-static", "-o", program, "testdata/notify.c").CombinedOutput(); err != nil {
		b.Skipf("cannot compile testdata/notify.c: %v: %s", err, output)
	}
	heap := slices.Repeat([]byte{1}, agentHeapBytes)
	defer runtime.KeepAlive(heap)
	defer debug.SetGCPercent(debug.SetGCPercent(10)) // as lumend agent does
	run := func(name string, measure func(*testing.B, launchCosts)) {
		b.Run(name, func(b *testing.B) {
			costs := launchCosts{}
			for b.Loop() {
				measure(b, costs)
			}
			for name, cost := range costs {
				b.ReportMetric(float64(cost.Microseconds())/float64(b.N), name+"-cpu-µs")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
	run("bare", func(b *testing.B, costs launchCosts) { measureBareLaunches(b, costs, program) })
	daemon := Spec{Policy: manifest.NewPolicy(), Launch: manifest.Launch{Command: []string{program}, Probe: manifest.NewProbe(manifest.ProbeNotify)}}
	oneshot := daemon
	oneshot.Type, oneshot.Probe = manifest.TypeOneshot, manifest.Probe{}
	run("burst", func(b *testing.B, costs launchCosts) { measureLaunches(b, costs, daemon, machineInstanceCount) })
	run("serial", func(b *testing.B, costs launchCosts) { measureLaunches(b, costs, daemon, 1) })
	run("oneshot", func(b *testing.B, costs launchCosts) { measureLaunches(b, costs, oneshot, 1) })
}

func measureBareLaunches(b *testing.B, costs launchCosts, program string) {
	name := "@" + rand.Text()
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: name})
	requireSuccess(b, err)
	defer socket.Close()
	var pids []int
	start := readCPUTime()
	for range machineInstanceCount {
		pid, err := syscall.ForkExec(program, []string{program}, &syscall.ProcAttr{Env: []string{"NOTIFY_SOCKET=" + name}})
		requireSuccess(b, err)
		pids = append(pids, pid)
		_, err = socket.Read(make([]byte, 16))
		requireSuccess(b, err)
	}
	costs["total"] += (readCPUTime() - start + readProcessCPUTime(b, pids...)) / machineInstanceCount
	for _, pid := range pids {
		requireSuccess(b, unix.Kill(pid, unix.SIGKILL))
		_, _ = unix.Wait4(pid, nil, 0, nil)
	}
}

// measureLaunches measures the second boot of a machine, which finds the files of the first.
func measureLaunches(b *testing.B, costs launchCosts, spec Spec, batchSize int) {
	specs := make([]Spec, machineInstanceCount)
	for index := range specs {
		specs[index] = spec
		specs[index].ServiceName, specs[index].Port = fmt.Sprint("service-", index), uint16(1+index)
	}
	m := newTestMachine(b, specs...)
	reports := make(chan region.InstanceState, 2*machineInstanceCount)
	m.settings.Report = func(state region.InstanceState) { reports <- state }
	for boot, bootCosts := range []launchCosts{{}, costs} {
		m.settings.BootID = region.BootID(fmt.Sprint("boot-", boot))
		openStart := readCPUTime()
		m.reopen()
		<-m.holder.states.flush()
		bootCosts["open-agent"] += readCPUTime() - openStart
		holderPIDs := listMarkedPIDs(b, m, true)
		holderStart, reapedStart, agentStart := readProcessCPUTime(b, holderPIDs...), readReapedCPUTime(), readCPUTime()
		bootCosts["open-holder"] += holderStart
		for first := 0; first < machineInstanceCount; first += batchSize {
			for index := range batchSize {
				m.Launch(region.Grant{Instance: region.InstanceID(first + index), Generation: region.Generation(1 + boot)})
			}
			for range batchSize {
				if state := <-reports; state.Phase != region.PhaseRunning && state.Phase != region.PhaseCompleted {
					b.Fatalf("report = %v, expected a ready instance", state)
				}
			}
		}
		<-m.stateFiles.flush()
		time.Sleep(100 * time.Millisecond) // for the holder's files, and the timers that a launch has set
		agent, holder := readCPUTime()-agentStart, readProcessCPUTime(b, holderPIDs...)-holderStart
		childTime := readReapedCPUTime() - reapedStart + readProcessCPUTime(b, listMarkedPIDs(b, m, false)...)
		for name, cost := range (launchCosts{"agent": agent, "holder": holder, "children": childTime, "total": agent + holder + childTime}) {
			bootCosts[name] += cost / machineInstanceCount
		}
		m.closeSupervisor()
		requireSuccess(b, KillAll(m.settings.Identity))
	}
}

func listMarkedPIDs(b *testing.B, m *testMachine, isHolder bool) (pids []int) {
	marked, err := scanMarkers()
	requireSuccess(b, err)
	for found, markedPIDs := range marked {
		if found.identity == m.identity && found.boot == m.boot && found.isHolder() == isHolder {
			pids = append(pids, markedPIDs...)
		}
	}
	return pids
}
