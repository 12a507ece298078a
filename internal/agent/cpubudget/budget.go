// Package cpubudget bounds the CPU time that the agent takes under a real-time policy (journal/agent-protection.md).
//
// Invariant: whatever other processes make it do, its real-time threads use at most hostShare of the CPUs on average.
// An agent in debt first pauses the clients of discovery. If the debt still grows, it has the normal policy until it falls.
package cpubudget

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	hostShare = 0.25
	// maxCredit is the time for which an unused share is saved. A flood keeps the debt above 0 and below maxPause,
	// so the policy is normal only from a debt of maxDebt until one of maxPause.
	maxCredit, maxPause, maxDebt = time.Second, time.Second, 5 * time.Second
	// Requests sample the CPU time at sampleInterval. policyInterval is that of an idle agent's other timers.
	sampleInterval, policyInterval = 10 * time.Millisecond, time.Second
	// This many requests a second, and in a burst, never pause, since the debt may be that of launches or of a relay.
	exemptRate, exemptBurst = 50, 500
)

// account tracks the time at which the CPU time used so far is within the share. It does no I/O.
type account struct {
	coreCount  float64 // the share
	cpuTime    time.Duration
	repaidTime clock.Instant
	isDemoted  bool
}

// addSample takes the CPU time of the process, which it has used since the sample at previousTime.
func (a *account) addSample(previousTime, now clock.Instant, cpuTime time.Duration) {
	charge := time.Duration(float64(cpuTime-a.cpuTime) / a.coreCount)
	repaidTime := max(max(a.repaidTime, previousTime.Add(-maxCredit)).Add(charge), now.Add(-maxCredit))
	if a.isDemoted { // time under the normal policy only postpones the return
		repaidTime = min(repaidTime, max(a.repaidTime, now.Add(maxDebt)))
	}
	a.cpuTime, a.repaidTime = cpuTime, repaidTime
}

// choosePolicy reports whether isDemoted has changed.
func (a *account) choosePolicy(now clock.Instant) bool {
	wasDemoted, debt := a.isDemoted, a.repaidTime.Sub(now)
	a.isDemoted = debt > maxDebt || wasDemoted && debt > maxPause
	return a.isDemoted != wasDemoted
}

// Budget is that of this process. A nil Budget limits nothing.
type Budget struct {
	exempt                 *rate.Limiter
	sampleTime, repaidTime atomic.Int64 // clock.Instant

	mutex   sync.Mutex
	account account
}

// Start enforces the budget until ctx ends. The process must have a real-time policy.
func Start(ctx context.Context, logger *slog.Logger) *Budget {
	b := newBudget(hostShare * float64(runtime.NumCPU()))
	go b.enforcePolicy(ctx, readPolicy(), logger)
	return b
}

func newBudget(coreCount float64) *Budget {
	b := &Budget{exempt: rate.NewLimiter(exemptRate, exemptBurst), account: account{coreCount: coreCount, cpuTime: clock.ReadCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)}}
	b.sampleTime.Store(int64(clock.Now()))
	return b
}

// AwaitTurn precedes the work for a request or a connection of a client. It blocks for at most maxPause.
func (b *Budget) AwaitTurn() {
	if b == nil {
		return
	}
	now := clock.Now()
	if now.Sub(clock.Instant(b.sampleTime.Load())) >= sampleInterval && b.mutex.TryLock() {
		b.takeSample()
		b.mutex.Unlock()
	}
	if debt := clock.Instant(b.repaidTime.Load()).Sub(now); debt > 0 && !b.exempt.Allow() {
		time.Sleep(min(max(debt, sampleInterval), maxPause))
	}
}

// takeSample needs b.mutex.
func (b *Budget) takeSample() (now clock.Instant) {
	now = clock.Now()
	b.account.addSample(clock.Instant(b.sampleTime.Swap(int64(now))), now, clock.ReadCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID))
	b.repaidTime.Store(int64(b.account.repaidTime))
	return now
}

func (b *Budget) enforcePolicy(ctx context.Context, realTime policy, logger *slog.Logger) {
	for hadChanged := false; clock.SleepUntilTick(ctx, policyInterval); {
		b.mutex.Lock()
		hasChanged := b.account.choosePolicy(b.takeSample())
		isDemoted := b.account.isDemoted
		b.mutex.Unlock()
		next := realTime
		if isDemoted {
			next = policy{}
		}
		// The second time reaches a thread that has inherited the former policy meanwhile.
		if hasChanged || hadChanged {
			if err := next.applyToThreads(); err != nil {
				logger.Error("cannot change the CPU policy", "error", err)
			}
		}
		if hadChanged = hasChanged; hasChanged && isDemoted {
			logger.Warn("CPU budget exceeded; using the normal policy")
		} else if hasChanged {
			logger.Info("CPU budget restored; using the real-time policy")
		}
	}
}
