package supervisor

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

func readCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMachine launches, scans, adopts and kills 1,000 instances. Run it with -benchtime 1x.
// The cpu-µs figures are this process's CPU time for each instance.
func BenchmarkMachine(b *testing.B) {
	const instanceCount = 1000
	specs := make([]Spec, instanceCount)
	for index := range specs {
		specs[index] = Spec{ServiceName: "idle", Launch: manifest.Launch{
			Command: []string{"sleep", "600"}, Probe: manifest.NewProbe(manifest.ProbeRunning),
		}}
	}
	measure := func(name string, operation func()) time.Duration {
		start, startCPU := time.Now(), readCPUTime()
		operation()
		b.ReportMetric(float64((readCPUTime()-startCPU).Microseconds())/instanceCount, name+"-cpu-µs")
		return time.Since(start)
	}
	countEntries := func(path string) float64 {
		entries, err := listNumericEntries(path)
		requireSuccess(b, err)
		return float64(len(entries))
	}
	for b.Loop() {
		m := newTestMachine(b, specs...)
		reports := make(chan region.InstanceState, 2*instanceCount)
		m.settings.Report = func(state region.InstanceState) { reports <- state }
		m.reopen()
		descriptorCount := countEntries("/proc/self/fd")
		elapsed := measure("launch", func() {
			for instance := range m.settings.Specs {
				m.Launch(region.Grant{Instance: instance, Generation: 1})
			}
			for range instanceCount {
				if state := <-reports; state.Phase != region.PhaseRunning {
					b.Fatalf("report = %v, expected running", state)
				}
			}
		})
		b.ReportMetric(instanceCount/elapsed.Seconds(), "launches/s")
		b.ReportMetric(countEntries("/proc/self/task"), "threads")
		b.ReportMetric((countEntries("/proc/self/fd")-descriptorCount)/instanceCount, "descriptors/instance")

		var marked map[marker][]int
		measure("scan", func() { marked, _ = scanMarkers() })
		for _, file := range []string{"environ", "limits"} { // the alternatives to prlimit
			measure("read-"+file, func() {
				for _, pids := range marked {
					_, _ = os.ReadFile(fmt.Sprintf("/proc/%d/%s", pids[0], file))
				}
			})
		}
		measure("list-children", func() { _, _ = listChildren(os.Getpid()) })
		m.closeSupervisor()
		measure("adopt", func() {
			if actual := len(m.reopen()); actual != instanceCount {
				b.Fatalf("inventory has %d grants, expected %d", actual, instanceCount)
			}
		})
		m.closeSupervisor()
		measure("kill", func() { requireSuccess(b, KillAll(m.settings.Identity)) })
	}
}
