package readyset

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// MaxAge is the age past which a view supports no answer and no launch. It leaves 500 ms of the
// 5 s staleness limit (P5) for clock drift and delivery.
const MaxAge = 4500 * time.Millisecond

// ServiceState is the ready instances of one service.
type ServiceState struct {
	Words      []uint64 // a bitmap by region.InstanceIndex
	ReadyCount int32    // of Words
	HasRecords bool     // also if all of them are suspended
	// Replacements lists the ready ones, sorted. It is replaced, never modified.
	Replacements []plan.Replacement

	loweredMinReady  uint32             // or 0
	replacementIndex region.LedgerIndex // an upper bound on the last change of Replacements
}

// CountReady returns the number of ready instances and replacements.
func (s *ServiceState) CountReady() int { return int(s.ReadyCount) + len(s.Replacements) }

// IsReady reports whether the instance with the given index is ready.
func (s *ServiceState) IsReady(index region.InstanceIndex) bool {
	return s.Words[index/64]&(1<<(index%64)) != 0
}

// View is a replica of the ready instances of the services that it follows, with a proof of how
// recently it was current. The followed services form a list that only grows, and the view holds a
// prefix of it, so two counts tell an upstream what is missing. A View is not safe for concurrent use.
type View struct {
	plan, nextPlan *plan.Plan
	index          region.LedgerIndex
	// planIndex is where the view adopted plan, or got its first delta. An instance index may have another placement from there on.
	planIndex region.LedgerIndex

	// If positions is nil the view follows every service, in the order of their IDs.
	followed  []region.ServiceID
	positions map[region.ServiceID]int32

	// These are indexed by position. changeIndexes is separate because deltas are built by scanning it.
	services      []ServiceState
	changeIndexes []region.LedgerIndex
	logs          []*changeLog // nil unless the view builds deltas

	loggedChangesPerWord int

	proofTime      clock.Instant
	hasProof       bool
	coldStartIndex region.LedgerIndex
}

// NewView returns a view at index 0 that follows no service and is not fresh.
func NewView(compiled *plan.Plan) *View {
	return &View{plan: compiled, positions: map[region.ServiceID]int32{}}
}

// NewCompleteView is NewView for a view that follows every service.
func NewCompleteView(compiled *plan.Plan) *View { return &View{plan: compiled} }

// Plan returns the plan that the view's IDs refer to.
func (v *View) Plan() *plan.Plan { return v.plan }

// Index returns the ledger index that the view has reached.
func (v *View) Index() region.LedgerIndex { return v.index }

// Reset returns the view to index 0. It keeps following the same services.
func (v *View) Reset() {
	v.index, v.planIndex, v.services, v.changeIndexes, v.hasProof = 0, 0, nil, nil, false
	v.coldStartIndex = 0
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

// Interest tells an upstream what a view holds and follows.
type Interest struct {
	// NextPlan is that of View.HoldPlan, or the zero value.
	Plan, NextPlan plan.Revision
	Index          region.LedgerIndex
	HeldCount      int
	FollowsAll     bool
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
	}
	if v.nextPlan != nil {
		interest.NextPlan = v.nextPlan.Revision
	}
	return interest
}

// GetService returns the state of a service and an upper bound on the index of its last change.
// The state is nil if the view does not hold the service yet. The caller must not modify it.
func (v *View) GetService(service region.ServiceID) (*ServiceState, region.LedgerIndex) {
	position, isFollowed := int32(service), true
	if v.positions != nil {
		position, isFollowed = v.positions[service]
	}
	if !isFollowed || int(position) >= len(v.services) {
		return nil, 0
	}
	return &v.services[position], max(v.changeIndexes[position], v.planIndex)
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
	placement := v.plan.GetInstance(instance)
	state, _ := v.GetService(placement.Service)
	return state != nil && !placement.IsRemoved && state.IsReady(placement.Index)
}

// AreHardDependenciesReady reports whether every hard edge of an instance or a replacement on machine is satisfied.
func (v *View) AreHardDependenciesReady(instance region.InstanceID, machine region.MachineID) bool {
	return areHardDependenciesReady(v, v.plan.LocateInstance(instance, machine), instance.IsPreparation())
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
