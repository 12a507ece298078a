// Package discovery answers, from an agent's view, which instances of a service are ready. Lookup
// holds the rules and does no I/O; Serve offers them over HTTP and DNS.
package discovery

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// Query asks for ready instances of one service.
type Query struct {
	// Service is a name, compared without case.
	Service string
	// Limit is the largest number of instances to return; 0 means all.
	Limit int
	// Machine is the caller's machine. With Rotation it selects the subset, and answers are spread
	// evenly over the values of each.
	Machine  region.MachineID
	Rotation uint32
	// AfterIndex, if not 0, asks for a change of the service after that ledger index.
	AfterIndex region.LedgerIndex
	Filter     Filter
	// Cache changes no answer. Without it each lookup with a Filter scans the service's instances.
	Cache *Cache

	isStable  bool // the caller compares answers, so each of this machine has the same subset
	canStream bool // a large answer may have streamed in place of Instances
}

// Answer is the result of a lookup. It shares no memory with the view.
type Answer struct {
	Service     region.ServiceID
	LedgerIndex region.LedgerIndex
	// Age is an upper bound on the staleness of the answer.
	Age time.Duration
	// ReadyCount counts the ready instances that pass the filter; Instances is a subset of them.
	ReadyCount int
	Instances  []region.InstanceID
	// IsUnready says that Service is below its min_ready. Like Service, it is also valid if the outcome is Suspended or Unmatched.
	IsUnready bool

	streamed     *subsetIterator
	replacements []plan.Replacement // all that pass the filter
}

// GetPlacement returns the machine and port of one of Instances. compiled is the plan of the view.
func (a *Answer) GetPlacement(compiled *plan.Plan, id region.InstanceID) manifest.Instance {
	placement := compiled.GetPlacement(id.Original())
	if id.IsReplacement() {
		index, _ := slices.BinarySearchFunc(a.replacements, plan.Replacement{ID: id}, plan.Replacement.Compare)
		placement.Machine = a.replacements[index].Machine
	}
	return placement
}

// Outcome says whether a lookup has an answer, and if not, why.
type Outcome uint8

const (
	// Stale means that there is no fresh view. The caller waits.
	Stale Outcome = iota
	// Suspended means that the service has ready records, all on suspended machines. The caller
	// waits, because those instances may well be running.
	Suspended
	// Unchanged means that nothing changed after Query.AfterIndex. The caller waits; the Answer is
	// valid, for a caller whose wait has ended.
	Unchanged
	// Answered means that the Answer is valid. It may list no instance.
	Answered
	// Undeclared means that the plan has no service of that name.
	Undeclared
	// Unmatched means that no instance, ready or not, can pass Query.Filter, or that all ready
	// ones are of the other address family. FilterNone never yields it.
	Unmatched
	// Unfollowed means that the view does not hold Answer.Service. The caller has it followed, and waits.
	Unfollowed
)

var outcomeNames = [...]string{"stale", "suspended", "unchanged", "answered", "undeclared", "unmatched", "unfollowed"}

// String returns the outcome's label in the metrics.
func (o Outcome) String() string { return outcomeNames[o] }

// RequiresWait reports whether the caller should repeat the lookup after the view's next update.
func (o Outcome) RequiresWait() bool {
	return o == Stale || o == Suspended || o == Unchanged || o == Unfollowed
}

// Lookup answers query from view, which is nil while the agent has no plan. now must be read after
// the view's last change. Negative outcomes need a fresh view too: a stale view's plan may have
// been replaced.
func Lookup(view *readyset.View, now clock.Instant, query Query) (Answer, Outcome) {
	age, fresh := getViewAge(view, now)
	if !fresh {
		return Answer{}, Stale
	}
	service, declared := view.Plan().FindService(query.Service)
	if !declared {
		return Answer{}, Undeclared
	}
	state, changeIndex := view.GetService(service)
	if state == nil {
		return Answer{Service: service}, Unfollowed
	}
	answer := Answer{Service: service, IsUnready: state.CountReady() < view.Plan().Services[service].MinReady && state.CountReady() < view.GetMinReady(service)}
	mask := query.Cache.getMask(view.Plan(), service, query.Filter)
	replacements := query.Filter.selectReplacements(view.Plan(), state.Replacements)
	readyWords, readyCount := mask.selectReady(state)
	switch {
	case query.Filter.isAddressFamily() && view.Plan().Services[service].Type != manifest.TypeOneshot:
		// Resolvers ask for both families at once, and repeat or report a failure of either. So both
		// fail while nothing is ready, lest that become a permanent "no such host", and neither does afterwards.
		if state.CountReady() > 0 && readyCount+len(replacements) == 0 {
			return answer, Unmatched
		}
		mask = query.Cache.getMask(view.Plan(), service, FilterNone)
	case mask.count+len(replacements) == 0 && query.Filter != FilterNone:
		return answer, Unmatched
	}
	if mask.count > 0 && state.CountReady() == 0 && state.HasRecords {
		return answer, Suspended
	}
	answer.LedgerIndex, answer.Age, answer.ReadyCount, answer.replacements = view.Index(), age, readyCount+len(replacements), replacements
	if subset := newSubsetIterator(view.Plan(), &answer, readyWords, query); query.canStream && subset.size > maxBufferedInstances {
		subset.readyWords = slices.Clone(readyWords)
		answer.streamed = new(subset)
	} else {
		answer.Instances = make([]region.InstanceID, subset.size)
		for i := range answer.Instances {
			answer.Instances[i] = subset.takeInstance()
		}
	}
	if query.AfterIndex != 0 && changeIndex <= query.AfterIndex {
		return answer, Unchanged
	}
	return answer, Answered
}

func getViewAge(view *readyset.View, now clock.Instant) (age time.Duration, fresh bool) {
	if view == nil {
		return 0, false
	}
	return view.GetAge(now)
}
