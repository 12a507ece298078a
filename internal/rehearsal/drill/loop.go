package drill

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/hostrecord"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
)

// tickInterval is the longest delay of a breaker's cut, and of noticing an exit or the end of the run.
const tickInterval = 50 * time.Millisecond

// Drill is a region whose power has returned. Its methods are safe for concurrent use.
type Drill struct {
	cluster     *cluster
	config      Config
	isUntimed   bool
	origin      clock.Instant
	monitor     *monitor
	recordEvent history.Recorder
	lookups     *hostrecord.LookupClient

	ctx        context.Context // ends at powerOff, or with the error that keeps the drill from continuing
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	calls      chan func()
	loopEnded  chan struct{}

	// Only the control loop uses these.
	nodes, machines []*host
	sharedProcesses []*sharedProcess
	nodeStartTime   time.Time // comparable with the times in the logs
	timers          clock.Queue[func()]
	faults          faultPlayer
	isFinished      bool
}

var errClosed = errors.New("the drill is closed")

func powerOn(cluster *cluster, config Config, isUntimed bool) (*Drill, error) {
	err := cluster.buildSettings(config, isUntimed).Write(cluster.runtimeDirectory)
	if err != nil {
		return nil, err
	}
	d := &Drill{cluster: cluster, config: config, isUntimed: isUntimed, calls: make(chan func()), loopEnded: make(chan struct{})}
	if d.monitor, d.origin, err = newMonitor(cluster, config); err != nil {
		return nil, err
	}
	d.recordEvent = child.NewRecorder(d.monitor.pipe)
	d.ctx, d.cancel = context.WithCancelCause(context.Background())
	d.createHosts()
	d.lookups = hostrecord.NewLookupClient(cluster.plan, d.recordEvent)
	if !isUntimed {
		d.lookups.StartLoad()
	}
	go d.runLoop()
	if config.Scenario.AffectsStarts() || config.Scenario.Power != nil {
		d.goroutines.Go(d.sendModelTicks)
	}
	d.execute(func() {
		for _, fault := range config.Scenario.Faults {
			d.scheduleFaultStep(d.origin, fault.At, func() { d.playFault(&fault) })
		}
		d.abortOnError(d.selectInterceptedHosts())
		d.abortOnError(d.startSharedProcesses())
		d.nodeStartTime = time.Now()
		d.reconcileHosts(d.nodes)
		for _, machine := range d.machines {
			d.scheduleBoot(d.origin, machine)
		}
	})
	return d, nil
}

// powerOff kills every process, and ends the control loop.
func (d *Drill) powerOff() (err error) {
	d.execute(func() {
		d.cancel(errClosed)
		d.isFinished = true
		d.lookups.StopLoad()
		err = d.killHosts(slices.Concat(d.nodes, d.listSharedHosts(), d.machines))
		for _, process := range d.sharedProcesses {
			close(process.commands)
		}
	})
	d.goroutines.Wait()
	close(d.calls)
	<-d.loopEnded
	return errors.Join(err, d.monitor.close())
}

// execute runs action in the control loop, and waits for it.
func (d *Drill) execute(action func()) {
	done := make(chan struct{})
	d.calls <- func() {
		defer close(done)
		action()
	}
	<-done
}

func (d *Drill) runLoop() {
	// The children's Pdeathsig fires when the thread that started them exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(d.loopEnded)
	nextTick := clock.Now()
	for {
		var due <-chan time.Time
		if d.ctx.Err() == nil {
			due = time.After(min(nextTick, d.timers.GetDeadline()).Sub(clock.Now()))
		}
		select {
		case call, isOpen := <-d.calls:
			if !isOpen {
				return
			}
			call()
		case <-due:
			if now := clock.Now(); now >= nextTick {
				d.runTick()
				nextTick = clock.Now().Add(tickInterval)
			} else if now >= d.timers.GetDeadline() {
				d.timers.Pop()()
			}
		}
	}
}

func (d *Drill) runTick() {
	d.reapHosts(d.nodes)
	d.reapHosts(d.machines)
	d.reapHosts(d.listSharedHosts())
	for _, domain := range d.monitor.takeTrippedDomains() {
		d.tripBreaker(domain)
	}
	if !d.isFinished {
		d.config.ReportProgress(fmt.Sprintf("%s  %v", d.formatTime(), d.monitor.getProgress()))
	}
}

func (d *Drill) tripBreaker(domain region.DomainID) {
	d.reportAction("the breaker of domain %s tripped", d.cluster.plan.Domains[domain].Name)
	d.playFault(d.config.Scenario.NewTripCut(domain))
}

// setTimer runs action in the control loop when delay, which is scenario time, has passed since start.
func (d *Drill) setTimer(start clock.Instant, delay time.Duration, action func()) {
	d.timers.Push(start.Add(d.config.Speed.ToClock(delay)), action)
}

// abortOnError ends the run with err, if that is not nil.
func (d *Drill) abortOnError(err error) {
	if err != nil {
		d.cancel(err)
	}
}

func (d *Drill) reportAction(format string, arguments ...any) {
	d.config.ReportAction(d.formatTime() + "  " + fmt.Sprintf(format, arguments...))
}

func (d *Drill) formatTime() string {
	if d.isUntimed {
		return "first start:"
	}
	return fmt.Sprintf("%7.1f s", d.config.Speed.ToScenario(clock.Now().Sub(d.origin)).Seconds())
}
