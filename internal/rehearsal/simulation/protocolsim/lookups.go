package protocolsim

import (
	"time"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// A request waits for its first answer about as long as in a real agent.
	lookupRetryInterval, lookupRetryCount = 100 * time.Millisecond, 30
	// forwarderPeriod is the distance between the machines whose instances ask through a DNS forwarder.
	forwarderPeriod = 4
)

// sendLookup passes the request of a starting process to its agent, if there is one.
func (s *simulation) sendLookup(grant region.Grant, dependency region.ServiceID) {
	if m := s.machines[s.emulator.GetPlacement(grant.Instance).Machine]; m.process != nil {
		s.scheduleLookup(m, grant, s.plan.Services[dependency].Name, lookupRetryCount)
	}
}

func (s *simulation) scheduleLookup(m *machine, owner region.Grant, name string, retryCount int) {
	s.scheduleInput(m.process, s.random.drawDuration(2*lookupRetryInterval), func(now clock.Instant) {
		answer, outcome := discovery.Lookup(m.core.View(), now, discovery.Query{Service: name, Limit: 1, Machine: m.id})
		if outcome == discovery.Unfollowed {
			m.core.FollowService(answer.Service)
		}
		if answer.IsUnready {
			s.result.Counts["lookup of an unready service"]++
			evidence := attribution.Evidence{Time: now, Starts: m.core.GetStarts(), Service: answer.Service, Owner: owner}
			if m.id%forwarderPeriod == forwarderPeriod-1 {
				evidence.Owner, evidence.Candidates = region.Grant{}, evidence.Starts.Grants
			}
			m.core.NoteLookup(evidence)
		} else if outcome.RequiresWait() && retryCount > 0 {
			s.scheduleLookup(m, owner, name, retryCount-1)
		}
	})
}
