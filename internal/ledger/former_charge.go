package ledger

import (
	"cmp"
	"slices"
	"sort"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// formerCharge holds the watts of a service, or the domain of a machine, for its grants below
// endGeneration. An open grant keeps both until it closes (P2).
type formerCharge struct {
	id                   uint32
	endGeneration        region.Generation
	startWatts, runWatts region.Milliwatts
	domain               region.DomainID
}

// formerCharges is sorted by id, then by endGeneration.
type formerCharges []formerCharge

// find returns the charge of a grant, which is present unless an entry covers its generation.
func (c formerCharges) find(present formerCharge, generation region.Generation) formerCharge {
	i := sort.Search(len(c), func(i int) bool {
		return c[i].id > present.id || c[i].id == present.id && c[i].endGeneration > generation
	})
	if i < len(c) && c[i].id == present.id {
		return c[i]
	}
	return present
}

func (c formerCharge) getWatts(phase region.Phase) region.Milliwatts {
	return getGrantWatts(&plan.Service{Policy: manifest.Policy{StartWatts: c.startWatts, RunWatts: c.runWatts}}, phase)
}

func describeWatts(compiled *plan.Plan, id uint32) formerCharge {
	return formerCharge{id: id, startWatts: compiled.Services[id].StartWatts, runWatts: compiled.Services[id].RunWatts}
}

func describeDomain(compiled *plan.Plan, id uint32) formerCharge {
	return formerCharge{id: id, domain: compiled.Machines[id].Domain}
}

// getGrantCharge returns the watts that the open grant of an instance holds, and the lowest domain that it holds them in.
func (s *State) getGrantCharge(id region.InstanceID) (region.Milliwatts, region.DomainID) {
	placement, instance := s.plan.Instances[id], s.instances[id]
	former := s.plans.formerWatts.find(describeWatts(s.plan, uint32(placement.Service)), instance.Generation)
	return former.getWatts(instance.Phase),
		s.plans.formerDomains.find(describeDomain(s.plan, uint32(placement.Machine)), instance.Generation).domain
}

// accountFormerCharge replaces what usage.add has charged by what the grant was given with.
func (s *State) accountFormerCharge(id region.InstanceID, sign int32) {
	if len(s.plans.formerWatts)+len(s.plans.formerDomains) == 0 || !s.hasOpenGrant(id) {
		return
	}
	placement, factor := s.plan.Instances[id], region.Milliwatts(sign)
	s.usage.charge(placement.Machine, -factor*getGrantWatts(s.plan.GetService(id), s.instances[id].Phase))
	watts, domain := s.getGrantCharge(id)
	s.usage.chargeDomain(domain, factor*watts)
}

func (s *State) carryWatts(next *plan.Plan) formerCharges {
	return s.carryCharges(s.plans.formerWatts, next, len(s.plan.Services), describeWatts,
		func(id uint32) bool {
			return slices.ContainsFunc(s.plan.ListServiceInstances(region.ServiceID(id)), s.mayHaveUnknownGrant)
		},
		func(id uint32) []region.InstanceID { return s.plan.ListServiceInstances(region.ServiceID(id)) })
}

func (s *State) carryDomains(next *plan.Plan) formerCharges {
	return s.carryCharges(s.plans.formerDomains, next, len(s.plan.Machines), describeDomain,
		func(id uint32) bool { return s.machines[id].IsUnaccounted },
		func(id uint32) []region.InstanceID { return s.plan.ListHostedInstances(region.MachineID(id)) })
}

// carryCharges adds the rows that next changes, and drops the entries that no open grant needs. The
// generation has been raised.
func (s *State) carryCharges(
	charges formerCharges, next *plan.Plan, rowCount int, describe func(*plan.Plan, uint32) formerCharge,
	mayHaveUnknownGrant func(uint32) bool, listInstances func(uint32) []region.InstanceID,
) formerCharges {
	charges = slices.Clone(charges)
	for id := range uint32(rowCount) {
		if former := describe(s.plan, id); former != describe(next, id) {
			former.endGeneration = s.generation
			charges = append(charges, former)
		}
	}
	slices.SortStableFunc(charges, func(a, b formerCharge) int { return cmp.Compare(a.id, b.id) })
	return slices.DeleteFunc(charges, func(charge formerCharge) bool {
		if s.unaccountedCount > 0 && s.HasRules(Version3) && mayHaveUnknownGrant(charge.id) {
			return false
		}
		return !slices.ContainsFunc(listInstances(charge.id), func(id region.InstanceID) bool {
			return s.hasOpenGrant(id) && s.instances[id].Generation < charge.endGeneration
		})
	})
}

// MayHaveFormerDraw reports whether the record of an instance can matter to SumFormerSteadyDraws.
func (s *State) MayHaveFormerDraw(id region.InstanceID) bool {
	placement := &s.plan.Instances[id]
	return placement.IsRemoved || s.plan.Services[placement.Service].Admission != plan.Admitted || len(s.plans.formerWatts)+len(s.plans.formerDomains) > 0
}

// SumFormerSteadyDraws returns, by domain, what the open grants of earlier plans hold permanently beyond the steady draw that the
// active plan admits for them, or nil if that is nothing. It omits the grants that a stop or an outage ends, and visits every instance.
func (s *State) SumFormerSteadyDraws() (draws []region.Milliwatts) {
	draws = make([]region.Milliwatts, len(s.plan.Domains))
	for index, placement := range s.plan.Instances {
		record, service := s.instances[index], &s.plan.Services[placement.Service]
		if !s.MayHaveFormerDraw(region.InstanceID(index)) ||
			!record.Phase.IsOpen() || record.IsHeld() || record.IsStopping() || service.Type == manifest.TypeOneshot || s.IsSilentSinceOutage(placement.Machine) {
			continue
		}
		_, formerDomain := s.getGrantCharge(region.InstanceID(index))
		formerWatts := s.plans.formerWatts.find(describeWatts(s.plan, uint32(placement.Service)), record.Generation).runWatts
		for _, domain := range s.plan.Domains[formerDomain].Path {
			draws[domain] += formerWatts
		}
		if !placement.IsRemoved && service.Admission == plan.Admitted {
			for _, domain := range s.plan.GetDomainPath(placement.Machine) {
				draws[domain] -= service.GetSteadyWatts()
			}
		}
	}
	if !slices.ContainsFunc(draws, func(watts region.Milliwatts) bool { return watts > 0 }) {
		return nil
	}
	return column.Map(draws, func(watts region.Milliwatts) region.Milliwatts { return max(0, watts) })
}
