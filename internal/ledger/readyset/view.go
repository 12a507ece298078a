package readyset

import (
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// MaxAge is the age past which a view supports no answer and no launch. It leaves 500 ms of the
// 5 s staleness limit (P5) for clock drift and delivery.
const MaxAge = 4500 * time.Millisecond

// serviceRecords is the ready records of one service.
type serviceRecords struct {
	bitmap          // by region.InstanceIndex
	hasRecords bool // also if they are those of replacements
	// replacements lists the ready ones, sorted. It is replaced, never modified.
	replacements     []plan.Replacement
	loweredMinReady  uint32             // or 0
	replacementIndex region.LedgerIndex // an upper bound on the last change of replacements
	ready            *ServiceState      // nil until intersect needs it
}

// View is a replica of the ready records of the services that it follows and of the confirmed machines, with a proof of how
// recently it was current. The followed services form a list that only grows, and the view holds a prefix of it, so two
// counts tell an upstream what is missing. Between two changes of a View, its queries other than BuildDelta may run concurrently.
type View struct {
	plan, nextPlan *plan.Plan
	index          region.LedgerIndex
	// planIndex is where the view adopted plan, or got its first delta. An instance index may have another placement from there on.
	planIndex region.LedgerIndex

	// If positions is nil the view follows every service, in the order of their IDs.
	followed  []region.ServiceID
	positions map[region.ServiceID]int32

	// These are indexed by position. changeIndexes is separate because deltas are built by scanning it.
	services      []serviceRecords
	changeIndexes []region.LedgerIndex
	logs          []*changeLog // nil unless the view builds deltas

	loggedChangesPerWord int

	// machines is nil at index 0, and while an upstream of b72c9077 sends the ready instances in place of the records.
	machines *machineSet
	version  uint64      // counts the changes of the view
	mutex    *sync.Mutex // lets concurrent queries call intersect

	proofTime      clock.Instant
	hasProof       bool
	coldStartIndex region.LedgerIndex
}

// NewView returns a view at index 0 that follows no service and is not fresh.
func NewView(compiled *plan.Plan) *View {
	v := NewCompleteView(compiled)
	v.positions = map[region.ServiceID]int32{}
	return v
}

// NewCompleteView is NewView for a view that follows every service.
func NewCompleteView(compiled *plan.Plan) *View { return &View{plan: compiled, mutex: &sync.Mutex{}} }

// Plan returns the plan that the view's IDs refer to.
func (v *View) Plan() *plan.Plan { return v.plan }

// Index returns the ledger index that the view has reached.
func (v *View) Index() region.LedgerIndex { return v.index }

// Reset returns the view to index 0. It keeps following the same services.
func (v *View) Reset() {
	v.index, v.planIndex, v.services, v.changeIndexes, v.hasProof = 0, 0, nil, nil, false
	v.coldStartIndex, v.machines = 0, nil
}

// Follow adds a service to those that the view asks for, and reports whether it is new.
func (v *View) Follow(service region.ServiceID) bool {
	if _, isFollowed := v.positions[service]; isFollowed || v.positions == nil {
		return false
	}
	v.positions[service] = int32(len(v.followed))
	v.followed = append(v.followed, service)
	return true
}

// Form says what a subscriber's bitmaps mean.
type Form uint8

// The numeric values are part of the wire format.
const (
	// FormReadyOnly is that of a subscriber of b72c9077, whose upstream must intersect the two sets for it.
	FormReadyOnly Form = iota
	// FormReady holds ready instances or nothing, and asks for the records and the machines.
	FormReady
	// FormRecords holds the records and the machines.
	FormRecords
)

// Interest tells an upstream what a view holds and follows.
type Interest struct {
	// NextPlan is that of View.HoldPlan, or the zero value.
	Plan, NextPlan plan.Revision
	Index          region.LedgerIndex
	HeldCount      int
	FollowsAll     bool
	Form           Form
	// Followed is the list of followed services from position FollowedOffset on.
	FollowedOffset int
	Followed       []region.ServiceID
}

func (i *Interest) getService(position int) region.ServiceID {
	if i.FollowsAll {
		return region.ServiceID(position)
	}
	return i.Followed[position]
}

// getHeldIndex returns the index as of which the view holds the service at position, or 0.
func (i *Interest) getHeldIndex(position int) region.LedgerIndex {
	if position < i.HeldCount {
		return i.Index
	}
	return 0
}

// GetInterest returns the view's interest for an upstream that knows knownCount followed services.
func (v *View) GetInterest(knownCount int) Interest {
	offset := min(knownCount, len(v.followed))
	interest := Interest{
		Plan: v.plan.Revision, Index: v.index, HeldCount: len(v.services), FollowsAll: v.positions == nil, FollowedOffset: offset, Followed: v.followed[offset:],
		Form: FormReady,
	}
	if v.machines != nil {
		interest.Form = FormRecords
	}
	if v.nextPlan != nil {
		interest.NextPlan = v.nextPlan.Revision
	}
	return interest
}

// findPosition returns false if the view does not hold service.
func (v *View) findPosition(service region.ServiceID) (int, bool) {
	position, isFollowed := int32(service), true
	if v.positions != nil {
		position, isFollowed = v.positions[service]
	}
	return int(position), isFollowed && int(position) < len(v.services)
}

// HoldsService reports whether the view has received service.
func (v *View) HoldsService(service region.ServiceID) bool {
	_, isHeld := v.findPosition(service)
	return isHeld
}

// GetService returns the state of a service and an upper bound on the index of its last change.
// The state is nil if the view does not hold the service yet. It is valid until the view changes, and the caller must not modify it.
func (v *View) GetService(service region.ServiceID) (*ServiceState, region.LedgerIndex) {
	position, isHeld := v.findPosition(service)
	if !isHeld {
		return nil, 0
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	state := v.intersect(position)
	return state, max(v.changeIndexes[position], v.planIndex)
}

// CountReady returns the number of ready instances of a service that the view holds, and otherwise 0.
func (v *View) CountReady(service region.ServiceID) int {
	if state, _ := v.GetService(service); state != nil {
		return state.CountReady()
	}
	return 0
}

// IsReady reports whether the view holds the service of an instance, and shows the instance ready.
func (v *View) IsReady(instance region.InstanceID) bool {
	return recordView{v}.IsReady(instance) && (v.machines == nil || testBit(v.machines.words, uint32(v.plan.GetPlacement(instance).Machine)))
}

// AreHardDependenciesReady reports whether every hard edge of an instance or a replacement on machine is satisfied.
func (v *View) AreHardDependenciesReady(instance region.InstanceID, machine region.MachineID) bool {
	return areHardDependenciesReady(v, v.plan.LocateInstance(instance, machine), instance.IsPreparation())
}

// AreHardDependenciesRecorded is AreHardDependenciesReady as if every machine with a declared instance were confirmed.
func (v *View) AreHardDependenciesRecorded(instance region.InstanceID, machine region.MachineID) bool {
	return areHardDependenciesReady(recordView{v}, v.plan.LocateInstance(instance, machine), instance.IsPreparation())
}

// RecordProof notes that the view holds every entry that was committed at proofTime.
func (v *View) RecordProof(proofTime clock.Instant) {
	if !v.hasProof || proofTime > v.proofTime {
		v.proofTime, v.hasProof = proofTime, true
	}
}

// NoteColdStart says that the view has just passed the entry at index, which suspended every machine. That ends its
// proof, under which answers would else list only the machines that the new leader has confirmed so far.
func (v *View) NoteColdStart(index region.LedgerIndex) { v.coldStartIndex, v.hasProof = index, false }

// ColdStartIndex returns the index of the latest NoteColdStart, or 0.
func (v *View) ColdStartIndex() region.LedgerIndex { return v.coldStartIndex }

// GetAge returns an upper bound on the view's staleness, and whether that is within MaxAge.
func (v *View) GetAge(now clock.Instant) (age time.Duration, fresh bool) {
	age = max(0, now.Sub(v.proofTime))
	return age, v.hasProof && age <= MaxAge
}
