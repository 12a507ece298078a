package inspect

import (
	"cmp"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/scheduler"
)

// stalledCutCount is the number of cuts of a window, with no timely start between them, that makes a collapse a stall.
const stalledCutCount = 4

// inferredWait is what observed edges and windows say about the starts of one service. The zero value is nothing.
type inferredWait struct {
	// missing is a suspectedCycle or an undeclaredDependency. It explains each start that is in progress or fails.
	missing blockerKey
	// lookup is an undeclaredDependency that is no edge yet. It explains only a start that is slow or fails.
	lookup blockerKey
	// isHeld means that the scheduler keeps the idle instances waiting.
	isHeld bool
	// window is the most serious of those that delay its starts, and ownCollapse that of the starts that overload it.
	window, ownCollapse blockerKey
}

// findInferredWaits visits only the services that an inference concerns.
func (d *Diagnosis) findInferredWaits() {
	d.suspectedCycles = d.state.ListSuspectedCycles()
	for _, edge := range d.state.ListObservedEdges() {
		if wait := &d.services[edge.Service].inferred; wait.missing.kind == noBlocker && d.isMissing(edge.Dependency) {
			wait.missing = blockerKey{kind: undeclaredDependency, subject: uint32(edge.Dependency)}
		}
	}
	for _, members := range d.suspectedCycles {
		if !slices.ContainsFunc(members, d.state.ReadySet().IsServiceReady) {
			for _, id := range members {
				if wait := &d.services[id].inferred; wait.missing.kind == undeclaredDependency {
					wait.missing = blockerKey{suspectedCycle, true, uint32(members[0])}
				}
			}
		}
	}
	for _, held := range d.capture.observedWaits {
		wait := &d.services[held.Service].inferred
		wait.isHeld = true
		if len(held.Lookups) > 0 {
			wait.lookup = blockerKey{kind: undeclaredDependency, subject: uint32(held.Lookups[0])}
		}
	}
	for _, status := range d.capture.windows {
		found := getWindowBlocker(status)
		if found.kind == collapse && !status.IsOwn {
			d.services[status.Service].inferred.ownCollapse = found
		}
		for _, id := range status.Members {
			if wait := &d.services[id].inferred; (found.kind != window || status.Load >= status.Size) && found.getSeverity() > wait.window.getSeverity() {
				wait.window = found
			}
		}
	}
}

func (d *Diagnosis) isMissing(id region.ServiceID) bool {
	return !d.state.ReadySet().IsServiceReady(id)
}

func getWindowBlocker(status scheduler.WindowStatus) blockerKey {
	if status.State == ledger.WindowConfirmed {
		return blockerKey{kind: window, subject: uint32(status.Service)}
	}
	return blockerKey{collapse, status.CutCount >= stalledCutCount, uint32(status.Service)}
}

// explainStart returns the inferred cause for which a start is not ready yet, or else plain.
func (w *inferredWait) explainStart(plain blockerKey) blockerKey {
	if w.window.kind == collapse {
		plain = w.window
	}
	return cmp.Or(w.missing, plain)
}

// explainTrouble is explainStart for one that is slow or fails.
func (w *inferredWait) explainTrouble(plain blockerKey) blockerKey {
	return w.explainStart(cmp.Or(w.lookup, plain))
}

// findHold returns what keeps an idle instance of service waiting, if an inference does.
func (w *inferredWait) findHold(service region.ServiceID) blockerKey {
	if w.isHeld {
		return cmp.Or(w.missing, w.lookup, blockerKey{slowStart, true, uint32(service)})
	}
	return w.window
}

func (d *Diagnosis) describeUndeclaredDependency(found *blocker, name string) (string, []client.Remedy) {
	pair := ledger.ServicePair{Service: d.plan.GetServiceID(found.instance), Dependency: region.ServiceID(found.subject)}
	summary := formatText("%s waits for %s (%d ready of min_ready %d), which it does not declare as hard: ",
		d.plan.GetServiceName(pair.Service), name, d.state.ReadySet().CountReady(pair.Dependency), d.state.GetMinReady(pair.Dependency))
	evidence := "its starts ask for that"
	if edge, isObserved := d.state.FindObservedEdge(pair); isObserved {
		evidence = d.state.DescribeEdgeEvidence(edge)
	}
	return summary + evidence, append([]client.Remedy{{Command: "lumen explain service/" + name, Condition: "to see what delays " + name}},
		d.listDisableSuggestions(ledger.InferenceObservedEdges)...)
}

func (d *Diagnosis) describeSuspectedCycle(found *blocker, _ string) (string, []client.Remedy) {
	index := slices.IndexFunc(d.suspectedCycles, func(members []region.ServiceID) bool {
		return members[0] == region.ServiceID(found.subject) && !slices.ContainsFunc(members, d.state.ReadySet().IsServiceReady)
	})
	cause := d.describeCycleInference(d.suspectedCycles[index])
	return cause.Summary, cause.Remedies
}

// describeWindowBlocker takes a window or a collapse.
func (d *Diagnosis) describeWindowBlocker(found *blocker, _ string) (string, []client.Remedy) {
	index := slices.IndexFunc(d.capture.windows, func(status scheduler.WindowStatus) bool { return getWindowBlocker(status) == found.blockerKey })
	cause := d.describeWindow(d.capture.windows[index])
	return cause.Summary, cause.Remedies
}

// listDisableSuggestions returns the command that ends every restriction of a kind, unless it is off already.
func (d *Diagnosis) listDisableSuggestions(kind ledger.Inferences) []client.Remedy {
	if !d.state.IsInferenceEnabled(kind) {
		return nil
	}
	return []client.Remedy{newSuggestion("only if this is wrong; it ends all "+strings.ReplaceAll(kind.String(), "-", " "), "the inference is wrong", "inference", "disable", kind.String())}
}

func (d *Diagnosis) describeObservedEdge(edge ledger.ObservedEdge) client.Cause {
	subject, dependency := d.describeSubject(target.Service, uint32(edge.Service)), d.plan.GetServiceName(edge.Dependency)
	return client.Cause{
		Kind: client.CauseObservedEdge, Subject: subject, Summary: formatText("%s seems to need %s: %s", subject.Name, dependency, d.state.DescribeEdgeEvidence(edge)),
		Remedies: append([]client.Remedy{{Command: "lumen dependencies", Condition: "to declare it in the manifest"}}, d.listDisableSuggestions(ledger.InferenceObservedEdges)...),
	}
}

func (d *Diagnosis) describeCycleInference(members []region.ServiceID) client.Cause {
	subject := d.describeSubject(target.Service, uint32(members[0]))
	edge, _ := d.state.FindObservedEdge(ledger.ServicePair{Service: members[0], Dependency: members[1]})
	return client.Cause{
		Kind: client.CauseSuspectedCycle, Subject: subject,
		Summary: formatText("a cycle without a soft edge is suspected: %s; %s does not declare %s as hard, and %s",
			formatPath(column.Map(members, d.plan.GetServiceName)), subject.Name, d.plan.GetServiceName(members[1]), d.state.DescribeEdgeEvidence(edge)),
		Remedies: append([]client.Remedy{
			newApplySuggestion("letting one of these services start without the next, and making that edge soft", "resolve the cycle of "+subject.Name),
			{Command: "lumen logs " + subject.Name, Condition: "to read what it waits for"},
		}, d.listDisableSuggestions(ledger.InferenceObservedEdges)...),
	}
}

func (d *Diagnosis) describeWindow(status scheduler.WindowStatus) client.Cause {
	cause := client.Cause{Kind: client.CauseWindow, Subject: d.describeSubject(target.Service, uint32(status.Service))}
	name, starts, key := cause.Subject.Name, "the starts that need "+cause.Subject.Name, "max_dependent_starts"
	if status.IsOwn {
		starts, key = "the starts of "+name, "max_starts"
	}
	cause.Summary = formatText("a window limits %s to %d (%d in progress)", starts, status.Size, status.Load)
	switch status.State {
	case ledger.WindowDraining:
		cause.Kind, cause.Summary = client.CauseCollapse, formatText("%s seem to have caused a collapse, so Lumen preempts them and admits %d (%d in progress)", starts, status.Size, status.Load)
	case ledger.WindowTesting:
		cause.Kind, cause.Summary = client.CauseCollapse, cause.Summary+", to test for an overload"
	}
	cause.Summary += ": " + d.state.DescribeOverload(status.Overload)
	if getWindowBlocker(status).isOverdue {
		cause.Summary += formatText("; %s did not help", terminal.FormatQuantity(status.CutCount-1, "earlier cut"))
		cause.Remedies = []client.Remedy{{Command: "lumen logs " + name, Condition: "to see whether it recovers without load"}}
	} else if status.State == ledger.WindowConfirmed && status.Overload.Signal != ledger.SignalPrecaution {
		cause.Remedies = []client.Remedy{newApplySuggestion(formatText("declaring a %s of at most %d for %s", key, status.Size, name), "limit "+starts)}
	}
	cause.Remedies = append(cause.Remedies, d.listDisableSuggestions(ledger.InferenceWindows)...)
	return cause
}

// windowClass orders windows by what they mean to an operator.
type windowClass uint8

const (
	collapsingWindow windowClass = iota
	fullWindow
	learnedWindow
	precautionaryWindow
)

func classifyWindow(status scheduler.WindowStatus) windowClass {
	switch {
	case status.State != ledger.WindowConfirmed:
		return collapsingWindow
	case status.Overload.Signal == ledger.SignalPrecaution:
		return precautionaryWindow
	case status.Load >= status.Size:
		return fullWindow
	default:
		return learnedWindow
	}
}

// listInferences describes up to limit of those that concern a service: cycles, collapses, what delays a start now, and then the rest.
func (d *Diagnosis) listInferences(limit int, concerns func(region.ServiceID) bool) []client.Cause {
	causes := []client.Cause{}
	for _, members := range d.suspectedCycles {
		if len(causes) < limit && slices.ContainsFunc(members, concerns) {
			causes = append(causes, d.describeCycleInference(members))
		}
	}
	addWindows := func(class windowClass) {
		for _, status := range d.capture.windows {
			if len(causes) < limit && classifyWindow(status) == class && (concerns(status.Service) || slices.ContainsFunc(status.Members, concerns)) {
				causes = append(causes, d.describeWindow(status))
			}
		}
	}
	addEdges := func(isMissing bool) {
		for _, edge := range d.state.ListObservedEdges() {
			if len(causes) < limit && d.isMissing(edge.Dependency) == isMissing && (concerns(edge.Service) || concerns(edge.Dependency)) {
				causes = append(causes, d.describeObservedEdge(edge))
			}
		}
	}
	addWindows(collapsingWindow)
	addWindows(fullWindow)
	addEdges(true)
	addWindows(learnedWindow)
	addEdges(false)
	addWindows(precautionaryWindow)
	return causes
}

// listInferenceNotes omits what the chain of an explanation already says.
func (d *Diagnosis) listInferenceNotes(subject target.Target, chain []client.Cause) []client.Cause {
	id := region.ServiceID(subject.ID)
	if subject.Kind == target.Instance {
		id = d.plan.GetServiceID(region.InstanceID(subject.ID))
	} else if subject.Kind != target.Service {
		return nil
	}
	return slices.DeleteFunc(d.listInferences(maxNotes, func(other region.ServiceID) bool { return other == id }), func(note client.Cause) bool {
		return slices.ContainsFunc(chain, func(cause client.Cause) bool { return cause.Summary == note.Summary })
	})
}

func (d *Diagnosis) countInferences() client.InferenceCounts {
	counts := client.InferenceCounts{ObservedEdges: len(d.state.ListObservedEdges()), SuspectedCycles: len(d.suspectedCycles), Windows: len(d.capture.windows)}
	for _, status := range d.capture.windows {
		if status.State == ledger.WindowDraining {
			counts.DrainingWindows++
		}
	}
	return counts
}
