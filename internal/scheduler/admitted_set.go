package scheduler

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// admittedSet holds the instances and replacements that may get a grant (journal/admitted-set.md).
//
// Invariant, after each update:
//  1. In each domain, the steady draw of the members, the charges of all other instances and the largest surge of a member
//     fit the capacity.
//  2. The set holds min_ready of each hard dependency of each member that has yet to start.
//
// Progress: take the first such member in dependency order. Once the present starts have ended, the domain draws at most the
// steady draw of the others, so that member fits. Every order of starts and every restart therefore fits, and an exit or a stop needs no rule.
//
// One exception: a domain that holds the steady draw of a whole priority, and of all higher ones, admits them without room for the
// largest surge. A lowered budget can also leave a domain without that room. It is then tight, and startOrder supplies the progress argument.
//
// Members that are not charged yield to any instance of a better level, unless they are stopped.
type admittedSet struct {
	*trackedState
	records      []admissionRecord // by declared instance
	replacements map[region.InstanceID]*replacementAdmission
	byService    []serviceAdmission
	priorities   []int                             // by service, inherited through hard and observed edges
	loads        []*domainLoad                     // by domain; nil until its capacity has fallen below its demand
	fillOrder    [priorityCount][]region.ServiceID // dependencies first, then the least watts for min_ready
	isLeftOut    bitset.BitSet                     // by declared instance: admissionRecord.isLeftOut
	// changed has the instances that have entered or left the set, until the scheduler has refreshed them.
	changed    []region.InstanceID
	stepCount  int  // the work of the present update
	hasEvicted bool // in its last fill, which may have ended the refusal of a service that it had already visited
}

// priorityCount is the number of priorities, which count from 0.
const priorityCount = 5

// round is one visit of each service of a priority.
type round uint8

const (
	minReadyRound round = iota
	// lateRound gives min_ready to the services that need a lost machine or a crash loop for it, directly or through a hard dependency.
	lateRound
	quotaRound
	wholeRound
	// leftoverRound follows the rounds of all priorities. It admits crash loops, and services that stay below min_ready.
	leftoverRound
	roundCount
)

// level is the priority and round in which a member was admitted. A lower one is better.
type level uint8

const (
	leftoverLevel = level(priorityCount * leftoverRound)
	noLevel       = leftoverLevel + 1 // of an instance outside the set
)

func getLevel(priority int, current round) level {
	if current == leftoverRound {
		return leftoverLevel
	}
	return level(priority)*level(leftoverRound) + level(current)
}

// getPriority returns priorityCount for leftoverLevel.
func (l level) getPriority() int { return int(l) / int(leftoverRound) }

func (l level) getRound() round {
	if l == leftoverLevel {
		return leftoverRound
	}
	return round(l) % leftoverRound
}

// admissionClass limits the rounds that admit an instance. A greater one is worse.
type admissionClass uint8

const (
	classLive     admissionClass = iota // it is expected to start
	classLate                           // lateRound and leftoverRound
	classLeftover                       // leftoverRound
	classExcluded                       // it needs an operator or a reboot
)

func (l level) getClass() admissionClass {
	switch {
	case l == noLevel:
		return classExcluded
	case l == leftoverLevel:
		return classLeftover
	case l.getRound() == lateRound:
		return classLate
	default:
		return classLive
	}
}

// admissionInput is what the set knows about an instance from the ledger.
type admissionInput struct {
	class       admissionClass
	isCharged   bool // it draws its steady watts, and no preemption can free them
	isStopped   bool // a stop order holds it, and it has had a grant in this boot
	isConfirmed bool // its machine is
	isLost      bool // its machine is in yield.machines
}

type admissionRecord struct {
	admissionInput
	level level
	// isIncumbent marks a member that has exited or was stopped while its machine stayed confirmed. It does not leave to
	// make room for the restart of another, which a domain may have lacked all along.
	isIncumbent bool
}

// isPinned reports whether a member keeps its steady draw from better levels.
func (r *admissionRecord) isPinned() bool {
	return r.isStopped && !r.isCharged && r.level.getClass() == classLive
}

func (r *admissionRecord) isLeftOut() bool {
	return r.level == noLevel && r.class == classLive && !r.isCharged
}

// replacementAdmission keeps the placement, which the ledger forgets at a retirement.
type replacementAdmission struct {
	admissionRecord
	placement plan.Instance
}

type serviceAdmission struct {
	memberCounts            [roundCount]int32
	liveCount, leftOutCount int32 // of its instances with classLive, and with isLeftOut
	// class is classLive or classLate if the members of that class reach min_ready, and otherwise classExcluded.
	class admissionClass
	// isUnavailable means that no budget would give it or a hard dependency min_ready with classLive.
	isUnavailable, lacksDependency bool
	isNeededLocally                bool
	outdatedRounds                 uint8 // one bit for each round that must visit it, whatever its refusal says
	fillIndex                      int32
	refusals                       [roundCount]refusal
}

const allRounds = 1<<roundCount - 1

// newAdmittedSet returns a set without members or limited domains, in which each instance has classExcluded.
func newAdmittedSet(tracked *trackedState) *admittedSet {
	compiled := tracked.plan
	a := &admittedSet{
		trackedState: tracked, records: slices.Repeat([]admissionRecord{excludedRecord}, len(compiled.Instances)),
		replacements: map[region.InstanceID]*replacementAdmission{}, priorities: tracked.computeAdmissionPriorities(),
		byService: make([]serviceAdmission, len(compiled.Services)), loads: make([]*domainLoad, len(compiled.Domains)),
	}
	services := sortByMinReadyWatts(compiled, compiled.Order)
	slices.SortStableFunc(services, func(x, y region.ServiceID) int { return a.priorities[x] - a.priorities[y] })
	for index, id := range insertDependencies(compiled, services) {
		priority := a.priorities[id]
		a.fillOrder[priority] = append(a.fillOrder[priority], id)
		a.byService[id] = serviceAdmission{class: classExcluded, isNeededLocally: compiled.IsNeededLocally(id), outdatedRounds: allRounds, fillIndex: int32(index)}
	}
	return a
}

var excludedRecord = admissionRecord{admissionInput: admissionInput{class: classExcluded}, level: noLevel}

// getRecord returns nil for a replacement that the set does not know.
func (a *admittedSet) getRecord(id region.InstanceID) *admissionRecord {
	if !id.IsReplacement() {
		return &a.records[id]
	}
	if known := a.replacements[id]; known != nil {
		return &known.admissionRecord
	}
	return nil
}

func (a *admittedSet) getPlacement(id region.InstanceID) plan.Instance {
	if id.IsReplacement() {
		return a.replacements[id].placement
	}
	return a.plan.Instances[id]
}

// listInstances returns the declared instances of a service, and then the replacements that the set knows.
func (a *admittedSet) listInstances(id region.ServiceID) []region.InstanceID {
	return a.appendKnown(a.plan.Services[id].Instances, a.state.ListServiceReplacements(id))
}

// listHosted is listInstances for a machine.
func (a *admittedSet) listHosted(id region.MachineID) []region.InstanceID {
	return a.appendKnown(a.plan.Machines[id].Instances, a.state.ListHostedReplacements(id))
}

func (a *admittedSet) appendKnown(declared, replacements []region.InstanceID) []region.InstanceID {
	listed := slices.Clip(declared)
	for _, id := range replacements {
		if a.replacements[id] != nil {
			listed = append(listed, id)
		}
	}
	return listed
}

// setRecord is the only writer of a record, and keeps all totals current.
func (a *admittedSet) setRecord(id region.InstanceID, updated admissionRecord) {
	record, placement := a.getRecord(id), a.getPlacement(id)
	service := &a.byService[placement.Service]
	if record.level != noLevel {
		service.memberCounts[record.level.getRound()]--
	}
	if updated.level != noLevel {
		service.memberCounts[updated.level.getRound()]++
	}
	service.liveCount += countChange(record.class == classLive, updated.class == classLive)
	for _, domain := range a.plan.GetDomainPath(placement.Machine) {
		if load := a.loads[domain]; load != nil {
			load.moveRecord(placement.Service, *record, updated)
		}
	}
	if !id.IsReplacement() && record.isLeftOut() != updated.isLeftOut() {
		service.leftOutCount += countChange(record.isLeftOut(), updated.isLeftOut())
		a.isLeftOut.Flip(uint(id))
	}
	if (record.level == noLevel) != (updated.level == noLevel) {
		a.changed = append(a.changed, id)
	}
	*record = updated
}

func (a *admittedSet) setLevel(id region.InstanceID, updated level) {
	record := a.getRecord(id)
	a.setRecord(id, admissionRecord{record.admissionInput, updated, record.isIncumbent && updated != noLevel})
}

// setInput takes a change of an instance, and reports whether the invariant may need an update. An ordinary start needs none.
func (a *admittedSet) setInput(id region.InstanceID, input admissionInput) (needsUpdate bool) {
	previous, placement := *a.getRecord(id), a.getPlacement(id)
	if previous.admissionInput == input {
		return false
	}
	updated := admissionRecord{admissionInput: input, level: previous.level}
	hasLostCharge := previous.isCharged && !input.isCharged
	if input.class != previous.class || hasLostCharge && !a.hasLocalDependencies(placement, previous.level.getClass()) {
		updated.level = noLevel
	}
	if input.isCharged && input.class == classLive {
		updated.level = min(updated.level, getLevel(a.priorities[placement.Service], wholeRound))
	}
	updated.isIncumbent = updated.level != noLevel && previous.isConfirmed && input.isConfirmed && (previous.isIncumbent || previous.isPinned() || hasLostCharge)
	a.setRecord(id, updated)
	a.updateLocalDependents(id, previous.level)
	service := &a.byService[placement.Service]
	if input.class != previous.class || updated.level != previous.level || hasLostCharge || updated.level == noLevel || service.class != classLive {
		service.outdatedRounds = allRounds
		return true
	}
	previous.isCharged = input.isCharged
	return previous.admissionInput != input && slices.ContainsFunc(a.plan.GetDomainPath(placement.Machine), a.isLimited)
}

// setReplacement is setInput for an existing replacement.
func (a *admittedSet) setReplacement(id region.InstanceID, input admissionInput) (needsUpdate bool) {
	placement := a.state.GetPlacement(id)
	if known := a.replacements[id]; known == nil || known.placement.Machine != placement.Machine {
		a.removeReplacement(id)
		a.replacements[id] = &replacementAdmission{excludedRecord, placement}
	}
	return a.setInput(id, input)
}

func (a *admittedSet) removeReplacement(id region.InstanceID) {
	if a.replacements[id] != nil {
		a.setInput(id, excludedRecord.admissionInput)
		delete(a.replacements, id)
	}
}

// hasLocalDependencies reports whether the hard dependencies with machine scope are members of class or a better one.
func (a *admittedSet) hasLocalDependencies(placement plan.Instance, class admissionClass) bool {
	return !a.hasLocalDependency(placement.Machine, placement.Service, func(local region.InstanceID) bool {
		return a.records[local].level.getClass() > min(class, classLate)
	})
}

// updateLocalDependents follows a change of an instance's level from previous.
func (a *admittedSet) updateLocalDependents(id region.InstanceID, previous level) {
	placement, class := a.getPlacement(id), a.getRecord(id).level.getClass()
	if !a.byService[placement.Service].isNeededLocally || class == previous.getClass() {
		return
	}
	hosted := a.listHosted(placement.Machine)
	a.stepCount += len(hosted)
	for _, other := range hosted {
		switch record := a.getRecord(other); {
		case record.isCharged || record.class == classExcluded || !dependsLocally(a.state, a.plan.GetServiceID(other), placement.Service, false):
		case class < previous.getClass():
			a.byService[a.plan.GetServiceID(other)].outdatedRounds = allRounds
		case record.level != noLevel && !record.isLost && class > min(record.level.getClass(), classLate):
			a.evictMember(other)
		}
	}
}

func dependsLocally(state *ledger.State, dependent, dependency region.ServiceID, includesSoft bool) bool {
	return slices.ContainsFunc(state.ListLocalEdges(dependent), func(id plan.EdgeID) bool {
		edge := &state.Plan().Edges[id]
		return edge.To == dependency && (includesSoft || !edge.Soft)
	})
}

func (a *admittedSet) evictMember(id region.InstanceID) {
	previous := a.getRecord(id).level
	a.setLevel(id, noLevel)
	a.hasEvicted = true
	a.byService[a.plan.GetServiceID(id)].outdatedRounds = allRounds
	a.updateLocalDependents(id, previous)
}

func (a *admittedSet) isLimited(id region.DomainID) bool { return a.loads[id] != nil }

// limitDomains begins to count the load of domains, in one visit of their instances.
func (a *admittedSet) limitDomains(domains []region.DomainID) {
	added := make([]*domainLoad, len(a.loads))
	for _, id := range domains {
		a.loads[id] = &domainLoad{plan: a.plan, priorities: a.priorities, isChanged: true}
		added[id] = a.loads[id]
	}
	for machine := range region.MachineID(len(a.plan.Machines)) {
		for _, domain := range a.plan.GetDomainPath(machine) {
			if load := added[domain]; load != nil {
				for _, id := range a.listHosted(machine) {
					load.moveRecord(a.plan.GetServiceID(id), excludedRecord, *a.getRecord(id))
				}
			}
		}
	}
}

// countChange returns the change of a counter whose condition goes from before to after.
func countChange(before, after bool) int32 {
	switch {
	case before == after:
		return 0
	case after:
		return 1
	default:
		return -1
	}
}
