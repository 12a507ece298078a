package inspect

import (
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

const (
	// maxOtherCauses bounds Explanation.Others, and maxNotes Explanation.Notes.
	maxOtherCauses, maxNotes = 5, 20
	// maxChainLength bounds the dependencies in Explanation.Chain.
	maxChainLength = 100
)

// Explain returns an error if name is not that of exactly one service, instance, machine or domain, or "region".
func (d *Diagnosis) Explain(name string) (*client.Explanation, error) {
	subject, err := target.ParseInLedger(d.state, name, target.Service, target.Instance, target.Machine, target.Domain, target.Region)
	if err != nil {
		return nil, err
	}
	if subject.IsReplacement() {
		return d.explainReplacement(region.InstanceID(subject.ID)), nil
	}
	explanation := &client.Explanation{
		Subject: d.describeSubject(subject.Kind, subject.ID), Summary: d.summarizeSubject(subject),
		Instances: d.getTally(subject).InstanceCounts, Chain: []client.Cause{},
	}
	var causes []subjectBlocker
	parallel.Run(func() { causes = d.listSubjectBlockers(subject) }, func() {
		explanation.Notes = slices.Concat(d.listReplacementNotes(subject), d.listPreparationNotes(subject), d.listCallerNotes(subject), d.listNotes(subject))
	})
	var root *blocker
	var edges []plan.Edge
	switch {
	case subject.Kind == target.Service && d.services[subject.ID].blocker != 0:
		edges, root = d.traceService(region.ServiceID(subject.ID))
	case len(causes) > 0:
		edges, root = d.traceInstance(causes[0].waitingInstance)
	default:
		explanation.Notes = append(explanation.Notes, d.listInferenceNotes(subject, nil)...)
		return explanation, nil
	}
	explanation.Chain = column.Map(edges[:min(len(edges), maxChainLength)], d.describeEdge)
	// The diagnosis follows only declared edges, which have an order. The chain goes on through the others.
	passed := []blockerKey{root.blockerKey}
	for root.kind == undeclaredDependency && len(explanation.Chain) < maxChainLength && d.services[root.subject].blocker != 0 {
		edges, deeper := d.traceService(region.ServiceID(root.subject))
		if slices.Contains(passed, deeper.blockerKey) {
			break
		}
		link := d.describeBlocker(root).Cause
		link.Remedies = link.Remedies[1:] // the first leads to this chain
		explanation.Chain = slices.Concat(explanation.Chain, []client.Cause{link}, column.Map(edges[:min(len(edges), maxChainLength)], d.describeEdge))
		root, passed = deeper, append(passed, deeper.blockerKey)
	}
	described := d.describeBlocker(root).Cause
	if described.Subject != explanation.Subject || subject.Kind != target.Domain { // else its note has them
		described.Holders = d.listHolders(root.blockerKey)
	}
	explanation.Chain, explanation.IsStall = append(explanation.Chain, described), root.isStall
	if root.kind == cycle { // it was described from the nearest service on the cycle
		root.subject = uint32(d.cycles.representatives[region.ServiceID(root.subject)])
	}
	for _, other := range causes {
		if other.blockerKey != root.blockerKey && !slices.Contains(passed, other.blockerKey) && len(explanation.Others) < maxOtherCauses {
			explanation.Others = append(explanation.Others, d.describeBlocker(&other.blocker))
		}
	}
	explanation.Notes = append(explanation.Notes, d.listInferenceNotes(subject, explanation.Chain)...)
	return explanation, nil
}

// subjectBlocker is a blocker that counts only the instances of one subject.
type subjectBlocker struct {
	blocker
	waitingInstance region.InstanceID
}

func (d *Diagnosis) listSubjectBlockers(subject target.Target) (causes []subjectBlocker) {
	positions := make([]int, len(d.blockers)) // 1 plus the index in causes
	for id := range d.scanInstances(subject) {
		index := d.getInstanceBlocker(id)
		if index == 0 {
			continue
		}
		if positions[index] == 0 {
			found := d.blockers[index]
			found.serviceCount, found.instanceCount = 0, 0
			causes = append(causes, subjectBlocker{found, id})
			positions[index] = len(causes)
		}
		causes[positions[index]-1].instanceCount++
	}
	slices.SortStableFunc(causes, func(a, b subjectBlocker) int { return compareBlockers(&a.blocker, &b.blocker) })
	return causes
}

// traceService returns the edges from a service below min_ready to its root cause.
func (d *Diagnosis) traceService(id region.ServiceID) ([]plan.Edge, *blocker) {
	root := d.blockers[d.services[id].blocker]
	switch {
	case root.kind == cycle:
		edges, refused := d.cycles.findPathToCycle(id)
		root.subject = uint32(refused)
		return edges, &root
	case len(d.plan.Services[id].Instances) == 0:
		return nil, &root
	case d.services[id].isBehindReplacement && d.services[id].blocker == d.services[id].gate.blocker:
		edge := d.services[id].gate.edge
		edges, deeper := d.traceService(edge.To)
		return slices.Insert(edges, 0, *edge), deeper
	case d.services[id].isBehindReplacement:
		return nil, &root
	default:
		return d.traceInstance(d.services[id].instance)
	}
}

// traceInstance takes an instance that is not ready. It also follows soft edges.
func (d *Diagnosis) traceInstance(id region.InstanceID) (edges []plan.Edge, root *blocker) {
	for {
		service := d.plan.Instances[id].Service
		if d.plan.Services[service].Admission != plan.Admitted {
			return d.traceService(service)
		}
		result := &d.services[service]
		localWaits := d.resolveLocalWaits(d.appendLocalWaits(nil, id, result))
		switch found := d.findWait(id, d.getCheck(id), result, localWaits); {
		case found.blocker != d.getInstanceBlocker(id): // it waits for another member of its group
			id = d.services[service].instance
		case found.edge == nil:
			root = new(d.blockers[found.blocker])
			root.instance = id
			return edges, root
		case found.edge.MachineScope:
			edges, id = append(edges, *found.edge), found.localInstance
		case len(d.plan.Services[found.edge.To].Instances) == 0 || d.services[found.edge.To].isBehindReplacement:
			deeper, root := d.traceService(found.edge.To)
			return slices.Concat(edges, []plan.Edge{*found.edge}, deeper), root
		default:
			edges, id = append(edges, *found.edge), d.services[found.edge.To].instance
		}
	}
}

func (d *Diagnosis) describeEdge(edge plan.Edge) client.Cause {
	from, to := &d.plan.Services[edge.From], &d.plan.Services[edge.To]
	cause := client.Cause{Kind: client.CauseDependency, Subject: d.describeSubject(target.Service, uint32(edge.To))}
	cause.Summary = formatText("%s needs %s, which has %d ready of min_ready %d", from.Name, to.Name, d.state.ReadySet().CountReady(edge.To), d.state.GetMinReady(edge.To))
	if edge.MachineScope {
		cause.Summary = formatText("%s needs %s on its own machine", from.Name, to.Name)
	}
	if edge.Soft {
		cause.Kind, cause.Remedies = client.CauseSoftDependency, []client.Remedy{newWaiveSuggestion(from.Name, to.Name)}
		cause.Summary += formatText("; the edge is soft, with soft_timeout %v", from.SoftTimeout)
	}
	return cause
}

func (d *Diagnosis) listNotes(subject target.Target) []client.Cause {
	switch subject.Kind {
	case target.Service:
		return append(d.listMinReadyHolds(region.ServiceID(subject.ID)), d.listEdgeNotes(region.ServiceID(subject.ID))...)
	case target.Instance:
		return d.listEdgeNotes(d.plan.Instances[subject.ID].Service)
	case target.Domain:
		sum, described := &d.byDomain[subject.ID], d.describeSubject(subject.Kind, subject.ID)
		return []client.Cause{{
			Kind: client.CauseBudget, Subject: described, Holders: d.listHolders(blockerKey{kind: budget, subject: subject.ID}),
			Summary: formatText("%s is charged %v W for idle machines, %v W for starts and warmups, and %v W for instances on silent machines",
				described.Name, d.state.GetIdleDraw(region.DomainID(subject.ID)).Watts(), sum.startingWatts.Watts(), sum.strandedWatts.Watts()),
		}}
	case target.Machine:
		return d.listMachineNotes(region.MachineID(subject.ID))
	default:
		return d.listHolds()
	}
}

func (d *Diagnosis) listMachineNotes(id region.MachineID) []client.Cause {
	subject := d.describeSubject(target.Machine, uint32(id))
	if watts := d.byMachine[id].strandedWatts; watts > 0 {
		return []client.Cause{{
			Kind: client.CauseStrandedPower, Subject: subject, Remedies: []client.Remedy{d.newFenceSuggestion(blockerKey{kind: darkMachine, subject: uint32(id)})},
			Summary: formatText("%s stays charged %v W, because a silent machine may still run its instances", subject.Name, watts.Watts()),
		}}
	}
	if reason := d.describeGateWait(id); reason != "" {
		return []client.Cause{{Kind: client.CauseGate, Subject: subject, Summary: "its gate stays closed " + reason}}
	}
	return nil
}

// listEdgeNotes describes the edges of a service that do not gate it: broken ones in both directions, and waived ones.
func (d *Diagnosis) listEdgeNotes(id region.ServiceID) (notes []client.Cause) {
	addNote := func(kind client.CauseKind, edge plan.Edge, describe func() string) {
		if len(notes) < maxNotes {
			notes = append(notes, client.Cause{Kind: kind, Subject: d.describeSubject(target.Service, uint32(id)), Summary: formatText(
				"the soft edge %s -> %s %s", d.plan.GetServiceName(edge.From), d.plan.GetServiceName(edge.To), describe())})
		}
	}
	for _, edge := range d.plan.BrokenEdges {
		if edge.From == id || edge.To == id {
			addNote(client.CauseBrokenEdge, edge, func() string {
				return "is broken, because it closes the cycle " + d.cycles.formatCycle(d.cycles.findBrokenCycle(edge))
			})
		}
	}
	for _, edge := range d.plan.WaivedEdges {
		if edge.From == id {
			addNote(client.CauseWaivedEdge, edge, func() string { return "is waived, because its target is refused or blocked" })
		}
	}
	for _, edge := range d.plan.Services[id].Dependencies {
		if d.state.GetWaiver(edge) != ledger.NotWaived {
			addNote(client.CauseWaivedEdge, d.plan.Edges[edge], func() string { return "is waived" + describeWaiver(d.state.GetWaiver(edge)) })
		}
	}
	return notes
}

func describeWaiver(cause ledger.WaiverCause) string {
	switch cause {
	case ledger.WaivedByFailure:
		return ", because its target has failed"
	case ledger.WaivedByTimeout:
		return ", because soft_timeout has passed"
	case ledger.WaivedByCycle:
		return ", because an observed edge closes a cycle through it"
	default:
		return " by an operator"
	}
}
