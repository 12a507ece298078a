package plan_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/bytediff"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func declarePlan(active, declared *plan.Plan) (*plan.Plan, error) {
	successor := plan.NewSuccessor(active, 1)
	successor.Declare(declared, true)
	return successor.Build()
}

func TestRemovedRowsCountTowardTheLimits(t *testing.T) {
	compileDomains := func(prefix string) *plan.Plan {
		declared := &manifest.Manifest{}
		for id := range manifest.MaxDomains/2 + 1 {
			declared.Domains = append(declared.Domains, manifest.Domain{Name: fmt.Sprint(prefix, id), Parent: region.NoDomain})
		}
		return plan.Compile(declared)
	}
	active := compileDomains("a")
	if actual := active.ListTablesAbove(0.5); len(actual) != 1 {
		t.Errorf("ListTablesAbove(0.5) = %q, expected the domains", actual)
	}
	if _, err := declarePlan(active, compileDomains("b")); err == nil || !strings.Contains(err.Error(), plan.RowLimitAdvice) {
		t.Errorf("replacing every domain gave the error %v, expected the limit and its advice", err)
	}
}

func TestCountNewLaunchesCountsAddedAndRestoredInstances(t *testing.T) {
	compile := func(machines string) *plan.Plan {
		return regiontest.CompilePlan(t, regiontest.TwoMachines+"services: [{name: a, machines: ["+machines+"]}]")
	}
	active := compile("m1, m1, m1")
	for _, step := range []struct {
		machines string
		expected int
	}{{"m1, m2, m2", 2}, {"m2", 0}, {"m1, m2, m1, m1", 3}} {
		next, err := declarePlan(active, compile(step.machines))
		if err != nil {
			t.Fatal(err)
		}
		if actual := next.CountNewLaunches(active); actual != step.expected {
			t.Errorf("CountNewLaunches for %s = %d, expected %d", step.machines, actual, step.expected)
		}
		active = next
	}
}

func TestSmallChangeAltersFewBytesOfThePlan(t *testing.T) {
	declared, _, err := workload.Generate(workload.Options{Scale: 0.01})
	if err != nil {
		t.Fatal(err)
	}
	active, changed, random := plan.Compile(declared), plan.Compile(declared), rand.New(rand.NewPCG(1, 1))
	changePlan := func() []byte {
		successor := plan.NewSuccessor(active, 1)
		successor.ReclaimRows(1, func(region.InstanceID) bool { return true })
		successor.Declare(changed, true)
		active, err = successor.Build()
		if err != nil {
			t.Fatal(err)
		}
		return active.Encode()
	}
	var base []byte
	for range 3 {
		changeRegion(changed, random)
		base = changePlan()
	}
	changed.Instances[0].Machine++
	if actual := len(bytediff.Compute(base, changePlan())); actual*20 > len(base) {
		t.Errorf("the move of one instance takes %d bytes, expected under 5%% of the plan's %d", actual, len(base))
	}
}

func readHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // the first leaves the content of pools
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// changeRegion moves 5% of the instances, and replaces 40 machines and 20 services by ones with new names.
func changeRegion(declared *plan.Plan, random *rand.Rand) {
	for range len(declared.Instances) / 20 {
		declared.Instances[random.IntN(len(declared.Instances))].Machine = region.MachineID(random.IntN(len(declared.Machines)))
	}
	for range 40 {
		declared.Machines[random.IntN(len(declared.Machines))].Name = fmt.Sprintf("m-%x", random.Uint64()>>24)
	}
	for range 20 {
		declared.Services[random.IntN(len(declared.Services))].Name = fmt.Sprintf("s-%x", random.Uint64()>>24)
	}
}

// BenchmarkRepeatedChanges changes the full region once for each day of a year, and prints the sizes of the plan.
func BenchmarkRepeatedChanges(b *testing.B) {
	b.Run("gated", func(b *testing.B) { repeatChanges(b, manifest.TypeGated) })
	b.Run("daemon", func(b *testing.B) { repeatChanges(b, manifest.TypeDaemon) })
}

func repeatChanges(b *testing.B, serviceType manifest.ServiceType) {
	declared, _, err := workload.Generate(workload.Options{})
	if err != nil {
		b.Fatal(err)
	}
	for id := range declared.Services {
		declared.Services[id].Type = serviceType
	}
	measureMebibytes := func(decode func() (*plan.Plan, error)) float64 {
		startBytes := readHeapBytes()
		decoded, err := decode()
		if err != nil {
			b.Fatal(err)
		}
		defer runtime.KeepAlive(decoded)
		defer runtime.KeepAlive(decode)
		return (readHeapBytes() - startBytes) / (1 << 20)
	}
	active, changed, random := plan.Compile(declared), plan.Compile(declared), rand.New(rand.NewPCG(1, 1))
	var buildTime time.Duration
	for _, changeCount := range []uint32{0, 1, 7, 30, 100, 200, 365} {
		for active.Revision.ChangeCount < changeCount {
			changeRegion(changed, random)
			startTime, successor := time.Now(), plan.NewSuccessor(active, 1)
			successor.ReclaimRows(1, func(region.InstanceID) bool { return true })
			successor.ReclaimMachines(isAnyMachine)
			successor.Declare(changed, true)
			successor.RevokeMachines(isAnyMachine, isNoMachine)
			if active, err = successor.Build(); err != nil {
				b.Fatal(err)
			}
			buildTime = time.Since(startTime)
		}
		encoded := active.Encode()
		decodeForAgent := func() (*plan.Plan, error) { return plan.DecodeForMachine(bytes.Clone(encoded), 0) }
		fmt.Printf("%d changes: %d instances, %d machines, %d services, %d bytes encoded, %.0f MiB on a node, %.0f MiB on an agent, built in %.1f s\n", changeCount, len(active.Instances),
			len(active.Machines), len(active.Services), len(encoded),
			measureMebibytes(func() (*plan.Plan, error) { return plan.Decode(encoded) }),
			measureMebibytes(decodeForAgent), buildTime.Seconds())
	}
}
