package scheduler

import (
	"iter"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// resourceKind is the kind of a capacity that services share.
type resourceKind uint8

const (
	noResource         resourceKind = iota
	domainResource                  // headroom above the steady draw, in milliwatts
	dependencyResource              // max_dependent_starts or max_dependent_load
	machineResource                 // a machine's max_starts
)

// resourceID indexes the domains, then the limits of dependencies, then the machines.
type resourceID uint32

func getLimitResource(compiled *plan.Plan, limit manifest.DependentLimitID) resourceID {
	return resourceID(len(compiled.Domains)) + resourceID(limit)
}

func getMachineResource(compiled *plan.Plan, machine region.MachineID) resourceID {
	return resourceID(len(compiled.Domains)+compiled.CountDependentLimits()) + resourceID(machine)
}

// claim is what one start holds of one resource until it finishes.
type claim struct {
	kind     resourceKind
	resource resourceID
	amount   int64
	capacity int64
}

// shares tracks how much of each resource is held by starts that may never finish.
type shares struct {
	state     *ledger.State
	plan      *plan.Plan
	instances []trackedInstance
	surge     []region.Milliwatts // by domain: the charged start_watts above run_watts
	transient []region.Milliwatts // by domain: the part of surge that overdue starts with isTransient hold
	// stuck is held by overdue starts and by silent machines. suspect adds the unproven starts.
	stuck, suspect []int64
	// The unproven starts are split, because one map over all of them misses the CPU cache.
	unprovenByService []map[resourceID]int64 // domains and dependencies; nil until getUnproven needs it
	unprovenByMachine [][]region.ServiceID   // one element per start
}

func newShares(state *ledger.State, instances []trackedInstance) *shares {
	compiled := state.Plan()
	resourceCount := len(compiled.Domains) + compiled.CountDependentLimits() + len(compiled.Machines)
	return &shares{
		state:     state,
		plan:      compiled,
		instances: instances,
		surge:     make([]region.Milliwatts, len(compiled.Domains)),
		transient: make([]region.Milliwatts, len(compiled.Domains)),
		stuck:     make([]int64, resourceCount),
		suspect:   make([]int64, resourceCount),

		unprovenByService: make([]map[resourceID]int64, len(compiled.Services)),
		unprovenByMachine: make([][]region.ServiceID, len(compiled.Machines)),
	}
}

// getHeadroom returns what the budget of a domain leaves above its steady draw.
func (s *shares) getHeadroom(domain region.DomainID) region.Milliwatts {
	return s.state.GetBudget(domain) - s.state.GetDraw(domain) + s.surge[domain]
}

// startingCondition is the condition of a new grant.
var startingCondition = condition{phase: region.PhaseStarting, isConfirmed: true}

func (s *shares) listClaims(id region.InstanceID, counted condition) iter.Seq[claim] {
	return func(yield func(claim) bool) {
		placement, service := s.state.GetPlacement(id), s.plan.GetService(id.Original())
		for _, domain := range s.plan.GetDomainPath(placement.Machine) {
			if !yield(claim{domainResource, resourceID(domain), int64(getSurgeWatts(service)), int64(s.getHeadroom(domain))}) {
				return
			}
		}
		if counted.phase != region.PhaseStarting || !counted.isConfirmed {
			return
		}
		for _, limit := range s.state.ListDependentLimits(placement.Service) {
			if !yield(claim{dependencyResource, getLimitResource(s.plan, limit), 1, int64(s.plan.GetDependentLimit(limit))}) {
				return
			}
		}
		if limit := s.plan.Machines[placement.Machine].MaxStarts; limit > 0 {
			yield(claim{machineResource, getMachineResource(s.plan, placement.Machine), 1, int64(limit)})
		}
	}
}

// add counts (sign +1) or discounts (sign -1) an instance that draws start_watts.
func (s *shares) add(id region.InstanceID, counted condition, sign int64) {
	placement := s.plan.Instances[id]
	surge := getSurgeWatts(s.plan.GetService(id)) * region.Milliwatts(sign)
	for _, domain := range s.plan.GetDomainPath(placement.Machine) {
		s.surge[domain] += surge
		if counted.isOverdue && counted.isTransient && counted.isConfirmed {
			s.transient[domain] += surge
		}
	}
	isStuck := counted.isOverdue || !counted.isConfirmed
	if !isStuck && !counted.isUnproven {
		return
	}
	for held := range s.listClaims(id, counted) {
		s.suspect[held.resource] += sign * held.amount
		if isStuck {
			s.stuck[held.resource] += sign * held.amount
		}
		if counted.isUnproven && counted.isConfirmed {
			s.addUnproven(placement, held, sign)
		}
	}
}

func (s *shares) addUnproven(placement plan.Instance, held claim, sign int64) {
	amounts, starts := &s.unprovenByService[placement.Service], &s.unprovenByMachine[placement.Machine]
	switch {
	case held.kind != machineResource:
		if *amounts != nil {
			(*amounts)[held.resource] += sign * held.amount
		}
	case sign > 0:
		*starts = append(*starts, placement.Service)
	default:
		index := slices.Index(*starts, placement.Service)
		*starts = slices.Delete(*starts, index, index+1)
	}
}

func (s *shares) sumUnproven(service region.ServiceID) {
	s.unprovenByService[service] = map[resourceID]int64{}
	for _, id := range s.plan.Services[service].Instances {
		if counted := s.instances[id].condition; counted.isUnproven && counted.isConfirmed {
			for held := range s.listClaims(id, counted) {
				if held.kind != machineResource {
					s.addUnproven(s.plan.Instances[id], held, +1)
				}
			}
		}
	}
}

// getUnproven returns what the unproven starts of placement's service hold of a resource.
func (s *shares) getUnproven(placement plan.Instance, needed claim) (amount int64) {
	if needed.kind != machineResource {
		if s.unprovenByService[placement.Service] == nil {
			s.sumUnproven(placement.Service)
		}
		return s.unprovenByService[placement.Service][needed.resource]
	}
	for _, service := range s.unprovenByMachine[placement.Machine] {
		if service == placement.Service {
			amount++
		}
	}
	return amount
}

// fitsAfterTimelyStarts reports whether an instance fits once the starts that are expected to
// finish have done so. Only then may others be made to wait for it.
func (s *shares) fitsAfterTimelyStarts(id region.InstanceID) bool {
	for needed := range s.listClaims(id, startingCondition) {
		if needed.kind == domainResource {
			needed.amount = int64(s.plan.GetService(id).StartWatts)
		}
		if s.stuck[needed.resource]+needed.amount > needed.capacity {
			return false
		}
	}
	return true
}

// findExceededShare returns the kind of a resource that one more start would leave too little of
// to others, should the service hang.
//
// A service with no ready instance takes three quarters of what other suspect starts have left,
// and at least one start. A service with overdue starts stops while stuck starts hold three
// quarters, until nothing else in the region progresses. A group is exempt: it needs its members.
func (s *Scheduler) findExceededShare(id region.InstanceID) resourceKind {
	service := s.plan.Instances[id].Service
	isUnproven := s.state.ReadySet().CountReady(service) == 0
	isStraggling := s.services[service].overdueCount > 0 && s.timelyCount > 0
	if !isUnproven && !isStraggling || s.plan.Services[service].StartTogether != manifest.TogetherNone {
		return noResource
	}
	for needed := range s.shares.listClaims(id, startingCondition) {
		if s.shares.isExceeded(s.plan.Instances[id], needed, isUnproven) && (!isUnproven || !s.isSoleUser(service, needed.resource)) {
			return needed.kind
		}
	}
	return noResource
}

// isExceeded reports whether a claim of one more start exceeds its share.
func (s *shares) isExceeded(placement plan.Instance, needed claim, isUnproven bool) bool {
	// The suspect starts include the service's own, which are slower to look up.
	if needed.amount == 0 || 4*(s.suspect[needed.resource]+needed.amount) <= 3*needed.capacity {
		return false
	}
	held, available := s.stuck[needed.resource], needed.capacity
	if isUnproven {
		held = s.getUnproven(placement, needed)
		available -= s.suspect[needed.resource] - held
	}
	return held > 0 && 4*(held+needed.amount) > 3*available
}
