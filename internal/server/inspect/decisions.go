package inspect

import (
	"cmp"
	"math/bits"
	"slices"
	"strconv"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
)

// maxDecisions bounds Progress.Decisions. It must be below the 64 causes of one plan.WaitGraph.Propagate.
const maxDecisions = 20

// decisionKey identifies what one command decides.
type decisionKey struct {
	kind    client.DecisionKind
	subject target.Target // the service of DecisionMinReady, and otherwise the dark machine or domain
}

// decision is a choice about lost machines that no declaration lets Lumen make (journal/decisions.md).
type decision struct {
	decisionKey
	services []region.ServiceID // those that it keeps below min_ready directly
	// instances are those of a move or a fence, without which the services stay below min_ready.
	instances    []region.InstanceID
	minReady     int
	waitingCount int
}

// decisionSet collects the decisions of all services, in the order of their dependencies.
type decisionSet struct {
	list        []*decision
	byKey       map[decisionKey]*decision
	undecidable []region.ServiceID
}

func (s *decisionSet) addService(key decisionKey, service region.ServiceID) *decision {
	found := s.byKey[key]
	if found == nil {
		found = &decision{decisionKey: key}
		s.byKey[key], s.list = found, append(s.list, found)
	}
	if count := len(found.services); count == 0 || found.services[count-1] != service {
		found.services = append(found.services, service)
	}
	return found
}

// describeDecisions ranks the decisions by the services that wait for each. A service is freed by the last of those that it waits for.
func (d *Diagnosis) describeDecisions(progress *client.Progress) {
	progress.Decisions = []client.Decision{}
	decisions, stalled := d.collectDecisions()
	if len(decisions) == 0 {
		return
	}
	graph := d.plan.NewWaitGraph(d.state.ReadySet().IsServiceReady)
	listServices := func(found *decision) []region.ServiceID { return found.services }
	for index, count := range graph.CountWaiting(column.Map(decisions, listServices)) {
		decisions[index].waitingCount = count
	}
	slices.SortStableFunc(decisions, func(a, b *decision) int { return cmp.Compare(b.waitingCount, a.waitingCount) })
	listed := decisions[:min(len(decisions), maxDecisions)]
	for _, omitted := range decisions[len(listed):] {
		stalled = append(stalled, omitted.services...)
	}
	progress.Decisions, progress.DecisionCount = column.Map(listed, d.describeDecision), len(decisions)
	for _, mask := range graph.Propagate(append(column.Map(listed, listServices), stalled)) {
		if last := bits.Len64(mask) - 1; last >= 0 && last < len(listed) {
			progress.Decisions[last].FreedServices++
		}
	}
}

// collectDecisions also returns the services that another kind of stall or an order keeps below min_ready.
func (d *Diagnosis) collectDecisions() (decisions []*decision, stalled []region.ServiceID) {
	set := decisionSet{byKey: map[decisionKey]*decision{}}
	for _, id := range d.plan.Order {
		result, sum := &d.services[id], &d.byService[id]
		if result.blocker == 0 || d.state.IsStandby() {
			continue
		}
		if found := &d.blockers[result.blocker]; found.isOrder() || found.isOverdue && !found.isOutage() && found.kind != unplacedReplacement {
			stalled = append(stalled, id)
		}
		if sum.Total-sum.OnSilentMachines < d.state.GetMinReady(id) && (result.replacement == nil || result.replacement.kind == unplacedReplacement) {
			d.addDecisions(&set, id)
		}
	}
	return set.list, append(stalled, set.undecidable...)
}

func isDead(check instanceCheck) bool { return check.isOverdue && check.getOwnKey().isOutage() }

// addDecisions prefers what loses nothing: a fence that permits a replacement, then a lower min_ready, and only then a move without the data.
func (d *Diagnosis) addDecisions(set *decisionSet, id region.ServiceID) {
	service := &d.plan.Services[id]
	deadCount := d.services[id].countInstances(isDead)
	liveCount := len(service.Instances) - deadCount + d.state.CountWorkingReplacements(id)
	missingCount := d.state.GetMinReady(id) - liveCount
	if missingCount <= 0 {
		return
	}
	brokenCount := d.services[id].stalledCount - deadCount
	kind, dead := client.DecisionMove, d.listInstances(id, isDead)
	var unfenced []region.InstanceID
	if service.GetLossPolicy() == manifest.ReplaceAfterFence && d.services[id].replacement == nil {
		unfenced = d.listUnfenced(dead)
	}
	if len(unfenced) > 0 {
		kind, dead = client.DecisionFence, unfenced
	} else if liveCount > brokenCount && service.StartTogether == manifest.TogetherNone {
		set.addService(decisionKey{client.DecisionMinReady, target.Target{Kind: target.Service, ID: uint32(id)}}, id).minReady = liveCount - brokenCount
		return
	} else if len(dead) == 0 || !d.canMove(dead[0]) {
		set.undecidable = append(set.undecidable, id)
		return
	}
	if len(service.Instances)-brokenCount < d.state.GetMinReady(id) || d.state.IsGated(dead[0]) && kind == client.DecisionMove { // the command alone frees nothing
		set.undecidable = append(set.undecidable, id)
	}
	bySubject := map[uint64]*decision{}
	for _, instance := range dead[:min(len(dead), missingCount)] {
		// A dark domain has millions of instances, and this key hashes several times as fast as a decisionKey.
		subject := getOutageTarget(d.getOutage(instance))
		key := uint64(subject.Kind)<<32 | uint64(subject.ID)
		found := bySubject[key]
		if found == nil {
			found = set.addService(decisionKey{kind, subject}, id)
			bySubject[key] = found
		}
		found.instances = append(found.instances, instance)
	}
}

// getOutage takes an instance of a decision. The group of a declared one is closer in memory than its machine.
func (d *Diagnosis) getOutage(id region.InstanceID) blockerKey {
	if id.IsReplacement() {
		return d.machines[d.state.GetPlacement(id).Machine].outage
	}
	return d.getCheck(id).getOwnKey()
}

// listUnfenced returns, for each of dead that has one, the instance or replacement on a silent machine whose fence permits the next replacement.
func (d *Diagnosis) listUnfenced(dead []region.InstanceID) (unfenced []region.InstanceID) {
	for _, id := range dead {
		if !d.state.IsInstanceFenced(id) {
			unfenced = append(unfenced, id)
		} else if replacement, exists := d.findRunningReplacement(id); exists && d.classifyReplacement(replacement) == replacementSilent {
			unfenced = append(unfenced, replacement)
		}
	}
	return unfenced
}

func (d *Diagnosis) describeDecision(found *decision) client.Decision {
	described := client.Decision{Kind: found.kind, Subject: d.describeSubject(found.subject.Kind, found.subject.ID), WaitingServices: found.waitingCount}
	name := described.Subject.Name
	if found.kind == client.DecisionMinReady {
		id := found.services[0]
		described.Summary = formatText("%s has min_ready %d, and only %d of its %d instances can start",
			name, d.state.GetMinReady(id), found.minReady, len(d.plan.Services[id].Instances))
		described.Remedy = newSuggestion("if "+terminal.FormatQuantity(found.minReady, "instance")+" of "+name+" can serve its dependents",
			"its other machines are lost", "min-ready", name, strconv.Itoa(found.minReady))
		return described
	}
	needed := d.plan.FormatInstance(found.instances[0]) + formatPart(len(found.instances)-1, "more")
	outage := d.getOutage(found.instances[0])
	if found.kind == client.DecisionFence {
		described.Summary = formatText("%s %s is dark, and what must not run twice is replaced only after a fence: %s", described.Subject.Kind, name, needed)
		described.Remedy = d.newFenceSuggestion(outage)
		return described
	}
	described.Summary = formatText("%s %s is dark, and min_ready needs instances that are on it: %s", described.Subject.Kind, name, needed)
	described.Remedy = d.newMoveSuggestion(outage, found.instances)
	return described
}

// newMoveSuggestion moves only what is needed, since the data of the others may yet return. It begins with the fence that the move requires.
func (d *Diagnosis) newMoveSuggestion(outage blockerKey, needed []region.InstanceID) client.Remedy {
	subject := getOutageTarget(outage)
	name, arguments := subject.GetName(d.plan), []string{"move", subject.Format(d.plan), "--needed"}
	moved := subject.ListInstances(d.plan)
	if len(needed) == 1 {
		arguments, moved = []string{"move", d.plan.FormatInstance(needed[0])}, slices.Values(needed)
	}
	suggestion := newSuggestion("if "+name+" cannot be powered on; local data stays behind", name+" is dark", arguments...)
	for id := range moved {
		if d.state.MayRun(id) {
			suggestion.Command = d.newFenceSuggestion(outage).Command + " && " + suggestion.Command
			suggestion.Condition = "only after checking that " + name + " is powered off, and if it cannot be powered on; local data stays behind"
			break
		}
	}
	return suggestion
}
