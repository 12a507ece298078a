package ledger

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// failureThreshold is the number of failed attempts in a row that count against a service.
const failureThreshold = 3

// IsFailing reports whether the instance counts toward the failure of its service.
func (i Instance) IsFailing() bool { return i.IsInCrashLoop() && !i.Phase.IsPastFirstReadiness() }

// IsInCrashLoop is like IsFailing, but stays true during a readiness that has yet to prove stable.
func (i Instance) IsInCrashLoop() bool { return i.Failures >= failureThreshold }

// HasFailed reports whether an instance or a replacement keeps failing, or has used its max_attempts.
func (s *State) HasFailed(id region.InstanceID) bool {
	record := s.GetInstance(id)
	return record.IsFailing() || s.HasRules(Version3) && record.IsExhausted(s.plan.GetService(id.Original()).MaxAttempts)
}

// IsExhausted reports whether the last of maxAttempts has failed. A maxAttempts of 0 is no limit.
func (i Instance) IsExhausted(maxAttempts int) bool {
	return i.Phase == region.PhaseIdle && isSaturated(int32(i.Failures), maxAttempts)
}

// ServiceCounts counts the instances of one service.
type ServiceCounts struct {
	Open         int32 // open grants on confirmed machines
	Completed    int32 // finished oneshots and observed instances on confirmed machines
	HeardReady   int32 // ready records on machines that the present leader has heard
	Failing      int32 // instances with failureThreshold failed attempts in a row
	Held         int32 // instances that a stop order holds
	Stopping     int32 // open grants whose stop is ordered, less those of absent machines
	AwaitingStop int32 // held open grants that wait for their dependents to exit

	openStopping      int32 // the part of Open that its agents are stopping
	silentFailing     int32 // the part of Failing on machines that are not confirmed
	exhaustedCount    int32 // instances on confirmed machines that have used a max_attempts below failureThreshold
	HeldAfterDowntime int32 // declared instances with HoldDowntime
}

// condition holds the facts about a service that its dependents' gates and waivers rest on.
type condition struct {
	ready, heardReady, allReady, failed bool
}

type serviceState struct {
	ServiceCounts
	settled condition
	touched bool
}

// ListLocalEdges returns the dependencies of a service that have machine scope.
func (s *State) ListLocalEdges(id region.ServiceID) []plan.EdgeID { return s.localEdges[id] }

// IsServiceFailed reports whether instances with HasFailed leave a service short of min_ready.
func (s *State) IsServiceFailed(id region.ServiceID) bool {
	service, failing := &s.plan.Services[id], int(s.services[id].Failing)
	if s.HasRules(Version3) { // a silent machine may have rebooted, which resets its counts
		failing += int(s.services[id].exhaustedCount - s.services[id].silentFailing)
	}
	return failing > 0 && len(service.Instances)-failing+s.CountWorkingReplacements(id) < s.GetMinReady(id)
}

func (c *ServiceCounts) add(instance Instance, maxAttempts int, status MachineStatus, sign int32) {
	if instance.IsFailing() {
		c.Failing += sign
		if !status.IsConfirmed() {
			c.silentFailing += sign
		}
	} else if status.IsConfirmed() && instance.IsExhausted(maxAttempts) {
		c.exhaustedCount += sign
	}
	if status.IsConfirmed() && instance.Phase.IsOpen() {
		c.Open += sign
	}
	if status.IsConfirmed() && instance.Phase.IsReady() && !instance.Phase.IsOpen() {
		c.Completed += sign
	}
	if status == StatusHeard && instance.Phase.IsReady() {
		c.HeardReady += sign
	}
}

func (s *State) touchService(id region.ServiceID) *serviceState {
	service := &s.services[id]
	if !service.touched {
		service.touched = true
		s.touchedServices = append(s.touchedServices, id)
	}
	return service
}

// settleServices updates the condition of each service whose counters changed.
func (s *State) settleServices() {
	for _, id := range s.touchedServices {
		service, declared := &s.services[id], &s.plan.Services[id]
		service.touched = false
		current := condition{
			ready:      s.ready.IsServiceReady(id),
			heardReady: int(service.HeardReady) >= s.GetMinReady(id),
			allReady:   s.ready.CountReady(id)-len(s.ready.ListReadyReplacements(id)) == len(declared.Instances),
			failed:     s.IsServiceFailed(id),
		}
		if current != service.settled {
			service.settled = current
			s.changes.Services = append(s.changes.Services, id)
			s.expireWaiversOfTarget(id)
		}
	}
	s.touchedServices = s.touchedServices[:0]
}
