package instancedir

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

// Request is what the plan says about the directory of one row of the machine, or of a replacement.
type Request struct {
	Instance          region.InstanceID
	Service           string // in lower case
	UID               region.InstanceUID
	ReplacementNumber int
	Port              uint16
	ID                string
	region.DirectoryDecision
	// DefaultName is the directory that an earlier release used. With OwnsUnlabeled, it is the instance's unless it has an identity.
	DefaultName   string
	OwnsUnlabeled bool
	// HasRecordedName says that a plan without UIDs gave DefaultName to this instance, whatever identity it has got since.
	HasRecordedName bool
	// IsLabeled is false for a gated instance, whose data is elsewhere, and under a plan without UIDs. No identity is then written.
	IsLabeled        bool
	IsRemoved        bool
	IsRetired        bool
	Epoch            region.Epoch // of the plan
	IsRestored       bool         // it may have had a later UID, even a retired one
	IsFirstPlacement bool         // the UID was issued for this row
	MayHaveData      bool
}

// UIDRecords tells what the plan knows of the UIDs of a service.
type UIDRecords interface {
	HasIssuedUID(service string, uid region.InstanceUID) bool
	// FindMachine returns the name of the machine on which uid is declared, or "".
	FindMachine(service string, uid region.InstanceUID) string
}

// directory is the result of a scan.
type directory struct {
	name     string
	identity *Identity // nil unless it has a valid one of this service
	// port is that of identity, or else of name.
	port          uint16
	isReplacement bool
	readError     error
}

type instanceKey struct {
	uid               region.InstanceUID
	replacementNumber int
}

func (r *Request) getKey() instanceKey { return instanceKey{r.UID, r.ReplacementNumber} }

func (r *Request) formatNamePrefix() string { return fmt.Sprintf("%s-%d", r.Service, r.Port) }

func (r *Request) getRetirement() Retirement {
	if r.IsRetired {
		return Retirement{true, r.Epoch}
	}
	return Retirement{}
}

// isCheckWaived reports whether an operator has accepted the directory name beside data whose owner is unknown.
func (r *Request) isCheckWaived(name string) bool {
	return r.Choice == region.ChoiceNewData || r.Choice == region.ChoiceChecked || string(r.Choice) == name
}

// assignment gives a directory to one instance.
type assignment struct {
	name     string
	identity Identity // that the directory must have at a launch
	// isOwned says that the directory already has the instance's UID, or that the plan attributes it to the instance.
	isOwned bool
	isNew   bool
	// isEmpty says that the instance has not had the directory under its UID, and that it has no data.
	isEmpty bool
	// decision is that of the request, unless a launch has applied it.
	decision region.DirectoryDecision
	// formerPort is that of the last launch in the directory.
	formerPort uint16
	// otherNames are the directories that have the UID too, and must lose it.
	otherNames []string
	refusal    error
}

// assigner decides for the instances of one service. It does no I/O other than through hasData.
type assigner struct {
	*Config
	hasData     func(name string) bool
	directories []*directory
	rows        []Request
	// requests has one of rows for each instance: the declared one, or else the newest.
	requests    []*Request
	assignments map[instanceKey]*assignment
	users       map[string]*Request // by directory
}

// assignDirectories takes the requests of one service, and its directories in the order of their numbers.
func assignDirectories(config *Config, requests []Request, directories []*directory, hasData func(name string) bool) map[region.InstanceID]*assignment {
	a := assigner{Config: config, hasData: hasData, directories: directories, assignments: map[instanceKey]*assignment{}, users: map[string]*Request{}}
	requests = slices.Clone(requests)
	slices.SortFunc(requests, compareRequests)
	a.rows = requests
	byInstance, isListed := map[region.InstanceID]*assignment{}, map[instanceKey]bool{}
	for i := range requests {
		if r := &requests[i]; !r.IsLabeled {
			byInstance[r.Instance] = a.assignByName(r)
		} else if !isListed[r.getKey()] {
			a.requests, isListed[r.getKey()] = append(a.requests, r), true
		}
	}
	a.forEachPending(a.assignChoice)
	a.forEachPending(a.assignLabeled)
	for i := range requests {
		a.assignUnlabeled(&requests[i])
	}
	for _, assign := range []func(*Request){a.takeBack, a.takeOverByID, a.takeOverByPort, a.assignNew} {
		a.forEachPending(assign)
	}
	for _, r := range a.requests {
		if assigned := a.assignments[r.getKey()]; assigned.refusal == nil {
			assigned.refusal = a.checkOtherData(r, assigned)
		}
	}
	for _, r := range requests {
		if r.IsLabeled {
			byInstance[r.Instance] = a.assignments[r.getKey()]
		}
	}
	return byInstance
}

// compareRequests puts the declared rows first, and then the newest removed one.
func compareRequests(a, b Request) int {
	switch {
	case a.IsRemoved && b.IsRemoved:
		return cmp.Compare(b.Instance, a.Instance)
	case a.IsRemoved:
		return 1
	case b.IsRemoved:
		return -1
	}
	return cmp.Compare(a.Instance, b.Instance)
}

func (a *assigner) forEachPending(assign func(*Request)) {
	for _, r := range a.requests {
		if a.assignments[r.getKey()] == nil {
			assign(r)
		}
	}
}

// findDirectory returns the first that is not assigned and satisfies isSuitable, or nil.
func (a *assigner) findDirectory(isSuitable func(*directory) bool) *directory {
	for _, d := range a.directories {
		if a.users[d.name] == nil && d.readError == nil && isSuitable(d) {
			return d
		}
	}
	return nil
}

// getKey returns false for a directory without an identity of this cluster.
func (a *assigner) getKey(d *directory) (key instanceKey, isLabeled bool) {
	if d.identity == nil || d.identity.Cluster != a.Cluster {
		return key, false
	}
	return instanceKey{d.identity.UID, d.identity.ReplacementNumber}, true
}

func (a *assigner) hasKey(d *directory, r *Request) bool {
	key, isLabeled := a.getKey(d)
	return isLabeled && key == r.getKey()
}

// assign gives d to the instance of r.
func (a *assigner) assign(r *Request, d *directory) *assignment {
	assigned := &assignment{name: d.name, isOwned: a.hasKey(d, r), formerPort: d.port, decision: r.DirectoryDecision, identity: Identity{
		Cluster: a.Cluster, Service: r.Service, UID: r.UID, ReplacementNumber: r.ReplacementNumber, Machine: a.MachineName, Port: r.Port, ID: r.ID, Retirement: r.getRetirement(),
	}}
	if key, isLabeled := a.getKey(d); isLabeled {
		former := slices.DeleteFunc(append(slices.Clone(d.identity.FormerUIDs), key.uid), func(uid region.InstanceUID) bool { return uid == r.UID })
		assigned.identity.FormerUIDs = former[max(0, len(former)-maxFormerUIDs):]
	}
	a.assignments[r.getKey()], a.users[d.name] = assigned, r
	return assigned
}

// assignByName is for a request without IsLabeled. A plan without UIDs meets identities only after lumen recover has lost later ones.
func (a *assigner) assignByName(r *Request) *assignment {
	assigned := &assignment{name: r.DefaultName}
	if d := a.findDirectory(func(d *directory) bool { return a.hasKey(d, r) }); d != nil {
		assigned.name = d.name
	} else if d := a.findDirectory(func(d *directory) bool { return d.name == r.DefaultName }); d != nil && r.MayHaveData {
		if key, isLabeled := a.getKey(d); isLabeled {
			assigned.refusal = fmt.Errorf("the directory %s has the data of UID %s from a later plan version; apply the lost changes", d.name, key.uid)
		}
	}
	return assigned
}

func (a *assigner) assignChoice(r *Request) {
	chosen := a.findDirectory(func(d *directory) bool { return d.name == string(r.Choice) })
	if chosen == nil {
		return
	}
	assigned := a.assign(r, chosen)
	for _, other := range a.requests {
		isOwner := a.hasKey(chosen, other) || chosen.identity == nil && other.OwnsUnlabeled && other.DefaultName == chosen.name &&
			!slices.ContainsFunc(a.directories, func(d *directory) bool { return a.hasKey(d, other) })
		hasOtherChoice := slices.ContainsFunc(a.directories, func(d *directory) bool { return d != chosen && d.name == string(other.Choice) })
		if other != r && !other.IsRemoved && isOwner && !hasOtherChoice {
			delete(a.users, chosen.name)
			a.assignNew(r)
			a.assignments[r.getKey()].refusal = fmt.Errorf("the chosen directory %s has the data of the declared instance with UID %s; choose another with lumen move --directory", chosen.name, other.UID)
			return
		}
	}
	for _, d := range a.directories {
		if d != chosen && a.hasKey(d, r) {
			assigned.otherNames = append(assigned.otherNames, d.name)
		}
	}
}

// assignLabeled prefers a directory with data, because an operator may have copied one beside the empty one that the agent has created.
func (a *assigner) assignLabeled(r *Request) {
	labeled := slices.DeleteFunc(slices.Clone(a.directories), func(d *directory) bool { return a.users[d.name] != nil || !a.hasKey(d, r) })
	if len(labeled) == 0 {
		return
	}
	used := labeled
	if len(labeled) > 1 {
		used = slices.DeleteFunc(slices.Clone(labeled), func(d *directory) bool { return !a.hasData(d.name) })
	}
	assigned := a.assign(r, slices.Concat(used, labeled)[0])
	for _, d := range labeled {
		if a.users[d.name] = r; d.name != assigned.name {
			assigned.otherNames = append(assigned.otherNames, d.name)
		}
	}
	if len(used) > 1 {
		assigned.refusal = fmt.Errorf("the directories %s all have UID %s and data; choose one with lumen move --directory NAME", formatNames(used), r.UID)
	}
}

// assignUnlabeled takes any row of an instance, and attributes to it the directory that an earlier release named after that row.
func (a *assigner) assignUnlabeled(row *Request) {
	if !row.IsLabeled || !row.OwnsUnlabeled || a.assignments[row.getKey()] != nil {
		return
	}
	if d := a.findDirectory(func(d *directory) bool { return d.name == row.DefaultName && d.identity == nil }); d != nil {
		r := a.requests[slices.IndexFunc(a.requests, func(r *Request) bool { return r.getKey() == row.getKey() })]
		assigned := a.assign(r, d)
		assigned.isOwned, assigned.formerPort = true, row.Port
	}
}

// takeBack returns a directory to an instance that a rollback has restored, from the one that had taken it over.
func (a *assigner) takeBack(r *Request) {
	if r.IsRemoved || r.ReplacementNumber != 0 || r.Choice == region.ChoiceNewData {
		return
	}
	for _, d := range a.directories {
		key, isLabeled := a.getKey(d)
		if !isLabeled || !slices.Contains(d.identity.FormerUIDs, r.UID) {
			continue
		}
		if user := a.users[d.name]; (user == nil || user.IsRemoved) && a.Records.FindMachine(r.Service, key.uid) == "" {
			a.assign(r, d)
			return
		}
	}
}

// isForgotten reports whether the plan has no use for an unassigned directory.
func (a *assigner) isForgotten(d *directory, service string) bool {
	key, isLabeled := a.getKey(d)
	return !d.isReplacement && (!isLabeled || a.Records.FindMachine(service, key.uid) == "")
}

// mayTakeOver reports whether r may be an instance that the plan had forgotten before a manifest declared it again.
func mayTakeOver(r *Request) bool {
	return !r.IsRemoved && r.ReplacementNumber == 0 && r.Choice != region.ChoiceNewData && (r.IsFirstPlacement || !r.MayHaveData)
}

// listForgotten returns the directories that r may take over and that satisfy isSuitable.
func (a *assigner) listForgotten(r *Request, isSuitable func(*directory) bool) []*directory {
	if !mayTakeOver(r) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(a.directories), func(d *directory) bool {
		// The plan may retain an earlier placement of a removed instance, and lack that of its last launch.
		user := a.users[d.name]
		isFree := user == nil || user.IsRemoved && a.hasKey(d, user) &&
			!slices.ContainsFunc(a.rows, func(row Request) bool { return row.getKey() == user.getKey() && row.Port == d.port })
		return !isFree || d.readError != nil || !isSuitable(d) || !a.isForgotten(d, r.Service)
	})
}

// takeOver gives r the first of candidates, unless more of them have data than there are instances to take them.
func (a *assigner) takeOver(r *Request, candidates []*directory, takerCount int) {
	used := candidates
	if len(candidates) > takerCount && r.MayHaveData {
		used = slices.DeleteFunc(slices.Clone(candidates), func(d *directory) bool { return !a.hasData(d.name) })
	}
	if len(used) > takerCount && r.MayHaveData {
		a.assignNew(r)
		a.assignments[r.getKey()].refusal = refuseEmptyDirectory(used)
	} else if len(candidates) > 0 {
		a.assign(r, slices.Concat(used, candidates)[0])
	}
}

func (a *assigner) takeOverByID(r *Request) {
	a.takeOver(r, a.listForgotten(r, func(d *directory) bool { return r.ID != "" && d.identity != nil && d.identity.ID == r.ID }), 1)
}

func (a *assigner) takeOverByPort(r *Request) {
	if d := a.findDirectory(func(d *directory) bool { return d.identity == nil && d.name == r.DefaultName }); d != nil && r.Choice == region.ChoiceChecked {
		a.assign(r, d)
		return
	}
	// Data without an identity may instead be that of a sibling which has had this port, and now finds no directory.
	hasRival := slices.ContainsFunc(a.requests, func(other *Request) bool {
		return other != r && a.assignments[other.getKey()] == nil && other.MayHaveData && !other.IsRemoved && other.ReplacementNumber == 0 &&
			!other.IsFirstPlacement && other.Choice != region.ChoiceNewData && other.Choice != region.ChoiceChecked
	})
	// A restored instance may have left any data under a later UID, and then the directory with its port is a sibling's.
	mayOwnOther := r.IsRestored && slices.ContainsFunc(a.directories, func(d *directory) bool {
		user, hasPort := a.users[d.name], d.port == r.Port && d.identity != nil && !d.identity.IsSuperseded
		return !d.isReplacement && (user == nil && !hasPort || user != nil && user.IsRemoved) && a.hasData(d.name)
	})
	candidates := a.listForgotten(r, func(d *directory) bool {
		if d.port != r.Port {
			return false
		} else if d.identity == nil {
			return !hasRival && (!r.IsRestored || d.name == r.DefaultName) || !a.hasData(d.name)
		}
		return !d.identity.IsSuperseded && !mayOwnOther && (r.ID == "" || d.identity.ID == "")
	})
	duplicates := slices.DeleteFunc(slices.Clone(a.requests), func(other *Request) bool {
		return other.Port != r.Port || !mayTakeOver(other) || a.assignments[other.getKey()] != nil
	})
	// A service that has shrunk to fewer duplicates takes their directories in order as it grows, as it does while it has their rows.
	areRetiredDuplicates := !slices.ContainsFunc(candidates, func(d *directory) bool {
		return d.identity == nil || d.identity.Retirement != Retirement{true, r.Epoch} || d.identity.ID != "" || !strings.HasPrefix(d.name, r.formatNamePrefix()+"-")
	})
	if areRetiredDuplicates {
		candidates = candidates[:min(len(candidates), 1)]
	}
	a.takeOver(r, candidates, len(duplicates))
}

// assignNew also takes an empty directory without an identity, as a crash or a probe leaves it.
func (a *assigner) assignNew(r *Request) {
	prefix := r.formatNamePrefix()
	if r.ReplacementNumber != 0 {
		prefix = r.DefaultName
	}
	isTaken := func(name string) bool {
		return a.users[name] != nil || slices.ContainsFunc(a.directories, func(d *directory) bool {
			return d.name == name && (d.identity != nil || d.readError != nil || a.hasData(name))
		})
	}
	name := r.DefaultName
	for number := 0; isTaken(name); number++ {
		name = fmt.Sprint(prefix, "-", number)
	}
	a.assign(r, &directory{name: name}).isNew = true
}
