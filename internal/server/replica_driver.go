package server

import (
	"context"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed/link"
)

// replicaDriver gives the replica its inputs, from the log and from the agents' streams, and flushes it.
type replicaDriver struct {
	*process
	streams   *link.Server
	publisher *planPublisher
}

// driveReplica takes all waiting inputs before each flush, so that a slow turn leaves no backlog.
func (d *replicaDriver) driveReplica(ctx context.Context) (err error) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	handleEvent := func(event consensus.Event) {
		d.withReplica(func(now clock.Instant, _ *Replica) { err = d.handleEvent(now, event) })
	}
	for events := d.node.Events(); err == nil; {
		select {
		case event := <-events:
			handleEvent(event)
		case <-d.needsFlush:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		for count := len(events); count > 0 && err == nil; count-- {
			handleEvent(<-events)
		}
		d.mutex.Lock()
		d.streams.HandleRequests()
		now := clock.Now()
		timer.Reset(d.replica.Flush(now).Sub(now))
		d.beginFenceQueries(ctx)
		d.mutex.Unlock()
	}
	return err
}

// handleEvent is called under the replica's lock.
func (d *replicaDriver) handleEvent(now clock.Instant, event consensus.Event) error {
	previous, err := d.getPlan().Revision, d.replica.HandleEvent(now, event)
	state := d.replica.Coordinator().State()
	if state.StagedPlan() != d.plans.Load().staged.stored {
		go d.buildSuccessor()
	}
	d.publisher.followPlans(state)
	if state.Plan().Revision != previous {
		go d.withScheduler(func(clock.Instant, *Replica) { d.needsFlush.Raise() })
		d.Logger.Info("plan activated", "plan_version", state.Plan().Revision.Version(), "duration_ms", clock.Now().Sub(now).Milliseconds(), "ledger_index", state.Index())
	}
	return err
}
