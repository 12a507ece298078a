package protocolsim

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// agentPlans models the part of an agent's driver that fetches plans and follows their relay groups.
type agentPlans struct {
	viewPlan, routePlan *plan.Plan
	offeredPlans        []*plan.Plan
	needed              plan.Revision
	isRerouting         bool
}

// loadPlan returns the plan that a new agent starts with. One that finds instances of a later plan fetches that.
func (s *simulation) loadPlan(m *machine, inventory []region.InstanceState) *plan.Plan {
	if slices.ContainsFunc(inventory, func(state region.InstanceState) bool { return !m.storedPlan.CanRunOn(state.Instance, m.id) }) {
		m.storedPlan = s.plans.getLatest()
	}
	return m.storedPlan
}

func (s *simulation) followPlans(m *machine, now clock.Instant) {
	if current := m.core.View().Plan(); current != m.viewPlan {
		s.noteStep(m.process, "plan switch")
		if current.Revision.Version() > m.viewPlan.Revision.Version()+1 {
			s.result.Counts["skipped plan version"]++
		}
		m.viewPlan = current
		if s.isDiskWritable(m.host) && s.now >= m.health.hungUntil {
			m.storedPlan, m.formerPlan = current, m.storedPlan
		}
		m.offerPlans(now, current)
	}
	if revision, isNeeded := m.core.GetNeededPlan(); isNeeded && revision != m.needed {
		m.needed = revision
		s.scheduleInput(m.process, s.drawFetchDelay(), func(now clock.Instant) {
			if m.needed == revision && revision.IsNewerThan(m.viewPlan.Revision) {
				m.offerPlans(now, m.viewPlan, requireValue(plan.DecodeForMachine(s.plans.encoded[revision], m.id)))
			}
		})
	}
	if !m.isRerouting && !m.core.GetRoutingPlan().HasRelayGroupOf(m.routePlan, m.id) {
		m.isRerouting = true
		s.scheduleInput(m.process, s.random.drawDuration(300*time.Millisecond), func(clock.Instant) {
			s.noteStep(m.process, "new relay group")
			s.connectAgent(m)
		})
	}
}

func (s *simulation) drawFetchDelay() time.Duration {
	if s.isInFaultPhase() && s.random.drawChance(0.05) {
		return s.random.drawDuration(20 * time.Second)
	}
	return s.random.drawDuration(100 * time.Millisecond)
}

func (m *machine) offerPlans(now clock.Instant, plans ...*plan.Plan) {
	m.offeredPlans = plans
	m.core.OfferPlans(plans...)
	if m.relay != nil {
		m.relay.OfferPlans(now, plans)
	}
}
