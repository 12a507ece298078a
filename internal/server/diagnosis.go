package server

import (
	"context"
	"runtime/debug"
	"sync"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/inspect"
)

const (
	// maxProofAge is the age of the leader's proof past which its data is not called current.
	maxProofAge = time.Second
	// A diagnosis is reused for reuseFactor times as long as it took, so viewers cost a bounded part
	// of one core, however many they are.
	reuseFactor  = 10
	maxReuseTime = 2 * time.Second
	// The leader looks for stalls less often.
	stallCheckFactor                             = 100
	minStallCheckInterval, maxStallCheckInterval = time.Second, 30 * time.Second
)

// datedDiagnosis is a diagnosis with the circumstances of its capture.
type datedDiagnosis struct {
	*inspect.Diagnosis
	captureTime clock.Instant
	cost        time.Duration
	wasProven   bool
	// contactTime is when the ledger was last known to be current, or 0 if this process never knew that.
	contactTime clock.Instant
}

// diagnosisCache shares one diagnosis between all callers.
type diagnosisCache struct {
	mutex  sync.Mutex
	latest datedDiagnosis
}

func (c *diagnosisCache) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latest = datedDiagnosis{}
}

// getDiagnosis returns a recent diagnosis, which shows every operator's action that preceded the call.
func (s *statusService) getDiagnosis() datedDiagnosis {
	requestTime := clock.Now()
	s.diagnoses.mutex.Lock()
	defer s.diagnoses.mutex.Unlock()
	latest, isReusable, instanceCount := &s.diagnoses.latest, false, 0
	s.withReplica(func(now clock.Instant, replica *Replica) {
		state := replica.Coordinator().State()
		events := state.Events()
		instanceCount = len(state.Plan().Instances)
		isReusable = latest.Diagnosis != nil && latest.wasProven == replica.hasRecentProof(now) &&
			requestTime.Sub(latest.captureTime) < min(reuseFactor*latest.cost, latest.cost+maxReuseTime) &&
			(len(events) == 0 || events[len(events)-1].Index <= latest.State().Index())
	})
	if isReusable {
		return *latest
	}
	capture, raft := inspect.NewCapture(instanceCount), s.node.GetStatus()
	s.withScheduler(func(now clock.Instant, replica *Replica) {
		state := replica.Coordinator().State()
		capture.Fill(now, replica.GetLedgerTime(now), state, replica.Coordinator().Scheduler(), replica.tracker)
		*latest = datedDiagnosis{captureTime: now, wasProven: replica.hasRecentProof(now)}
		if latest.wasProven {
			latest.contactTime = now
		} else if raft.ContactTerm != 0 && state.Term() >= raft.ContactTerm {
			latest.contactTime = raft.ContactTime
		}
	})
	latest.Diagnosis = inspect.Diagnose(capture)
	latest.cost = clock.Now().Sub(latest.captureTime)
	return *latest
}

// getContactSeconds returns the age of the recovery at contactTime, given its age at captureTime.
func (d datedDiagnosis) getContactSeconds(speed clock.Speed, elapsedSeconds float64) float64 {
	if d.contactTime == 0 {
		return elapsedSeconds
	}
	return max(0, elapsedSeconds-speed.ToScenario(max(0, d.captureTime.Sub(d.contactTime))).Seconds())
}

func (s *statusService) describeSource(diagnosis datedDiagnosis) client.Source {
	source := client.Source{Node: s.self.Name, LedgerIndex: uint64(diagnosis.State().Index()), IsCurrent: diagnosis.wasProven}
	if diagnosis.contactTime != 0 {
		source.AgeSeconds = new(clock.Now().Sub(diagnosis.contactTime).Seconds())
	}
	return source
}

func (r *Replica) hasRecentProof(now clock.Instant) bool {
	age, hasProof := r.source.view.GetAge(now)
	return r.coordinator.IsLeading() && hasProof && age <= maxProofAge
}

// logStalls reports stalls in the leader's log, whether or not anyone asks for the status.
func (s *statusService) logStalls(ctx context.Context) error {
	var log inspect.StallLog
	unprovenTime := clock.Now()
	for interval := minStallCheckInterval; ; {
		if !clock.Sleep(ctx, interval) {
			return ctx.Err()
		}
		// A new leader needs its cores to hear all machines again.
		switch _, isProven := s.getNodeStatus(); {
		case !isProven:
			unprovenTime = clock.Now()
		case clock.Now().Sub(unprovenTime) >= coordinator.DefaultMachineTimeout:
			interval = s.checkForStalls(&log)
		}
	}
}

// checkForStalls returns the time until the next check. As in an HTTP handler, a panic does not end the
// process: a diagnosis changes no ledger state, and would else end each new leader in turn.
func (s *statusService) checkForStalls(log *inspect.StallLog) (interval time.Duration) {
	defer func() {
		if failure := recover(); failure != nil {
			s.Logger.Error("stall check failed", "panic", failure, "stack", string(debug.Stack()))
			interval = maxStallCheckInterval
		}
	}()
	diagnosis := s.getDiagnosis()
	log.Update(s.Logger, diagnosis.Diagnosis)
	return min(max(stallCheckFactor*diagnosis.cost, minStallCheckInterval), maxStallCheckInterval)
}
