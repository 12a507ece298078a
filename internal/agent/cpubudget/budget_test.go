package cpubudget

import (
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestRealTimeUseStaysWithinTheShareUnderAnyLoad(t *testing.T) {
	const hostCoreCount, tickCount = 2, 200
	rapid.Check(t, func(t *rapid.T) {
		a := account{coreCount: hostShare * hostCoreCount}
		var now clock.Instant
		var realTime time.Duration
		addTick := func(used time.Duration) {
			if !a.isDemoted {
				realTime += used
			}
			now = now.Add(policyInterval)
			a.addSample(now.Add(-policyInterval), now, a.cpuTime+used)
			a.choosePolicy(now)
		}
		for range tickCount {
			addTick(time.Duration(rapid.Int64Range(0, int64(hostCoreCount*policyInterval)).Draw(t, "used")))
		}
		if limit := time.Duration(a.coreCount*float64(now.Sub(0)+maxCredit+maxDebt)) + hostCoreCount*policyInterval; realTime > limit {
			t.Errorf("real-time threads used %v in %v, expected at most %v", realTime, now.Sub(0), limit)
		}
		for range 20 {
			addTick(policyInterval / 4)
		}
		if a.isDemoted {
			t.Error("the agent has the normal policy after 20 s at half of its share")
		}
	})
}

func TestRequestsPauseOnlyInDebtAndBeyondTheExemptOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(1000)
		expectPause := func(requestCount int, expected time.Duration) {
			t.Helper()
			startTime := time.Now()
			for range requestCount {
				b.AwaitTurn()
			}
			if actual := time.Since(startTime); actual != expected {
				t.Errorf("%d requests paused for %v, expected %v", requestCount, actual, expected)
			}
		}
		expectPause(10*exemptBurst, 0)
		b.account.repaidTime = clock.Now().Add(time.Hour)
		b.takeSample()
		expectPause(exemptBurst, 0)
		expectPause(1, maxPause)
	})
}

// The test runs itself again under SCHED_RR.
func TestBusyProcessHasTheNormalPolicyUntilItIsIdle(t *testing.T) {
	testsupport.SkipIfShort(t)
	if readPolicy().kind != unix.SCHED_RR {
		if output, err := exec.CommandContext(t.Context(), "chrt", "--rr", "1", "true").CombinedOutput(); err != nil {
			t.Skipf("cannot set a real-time policy: %s", output)
		}
		if output, err := exec.CommandContext(t.Context(), "chrt", "--rr", "1", os.Args[0], "-test.run", "^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	hasPolicy := func(expected uint) bool {
		threads, err := procfs.AllThreads(os.Getpid())
		return err == nil && !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			stat, err := thread.Stat()
			return err == nil && stat.Policy != expected
		})
	}
	go newBudget(0.2).enforcePolicy(t.Context(), readPolicy(), slog.New(slog.DiscardHandler))
	for deadline := time.Now().Add(time.Minute); !hasPolicy(unix.SCHED_NORMAL); runtime.Gosched() {
		if time.Now().After(deadline) {
			t.Fatal("a busy process has real-time threads after 1 min")
		}
	}
	for deadline := time.Now().Add(time.Minute); !hasPolicy(unix.SCHED_RR); time.Sleep(policyInterval) {
		if time.Now().After(deadline) {
			t.Fatal("an idle process has normal threads after 1 min")
		}
	}
}
