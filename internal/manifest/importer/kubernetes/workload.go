package kubernetes

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unique"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

const (
	defaultNamespace = "default"
	statefulSetKind  = "StatefulSet"
	replicaSetKind   = "ReplicaSet"
	// annotatedKind is that of the pods that name their service.
	annotatedKind = "Annotated"
	// calledKind is that of the pods whose init container names another service than their owner does.
	calledKind = "Called"
)

// workloadKey identifies a controller. Its kind is empty for the pods that --service-label names.
type workloadKey struct {
	namespace, name, kind string
	selection             string // see Options.selectors
}

func (k workloadKey) qualifyName(name string) string {
	if k.namespace == defaultNamespace {
		return name
	}
	return name + "." + k.namespace
}

func (k workloadKey) formatName() string {
	if k.kind == annotatedKind || k.kind == calledKind {
		return k.name
	}
	return k.qualifyName(k.name)
}

func (k workloadKey) getServiceKey() serviceKey { return newServiceKey(k.formatName()) }

// podSet is the pods of one controller.
type podSet struct {
	workloadKey
	count int
	// The pods are those of sorted, plus or minus the counts in changes.
	sorted  []pod
	changes map[pod]int
	labels  map[string]string // of its first pod in a file
	summary *workload         // nil after a change of pods
}

// workload describes a podSet. Its podTemplate is that of the newest pod, with the strictest replace of all placed pods, and the probe of selectProbe.
type workload struct {
	podTemplate
	// serviceName is shared by the selections of one controller, and by namesakes.
	serviceName  string
	labels       map[string]string
	pods         []pod
	placements   []manifest.Placement
	lastOrdinal  int
	pendingCount int
	claims       []claimName
	callerKinds  []string // of all pods
	position     input.Position
	// otherProbeCount is the number of placed pods that declare another probe than the one that they get.
	otherProbeCount int
	// formerHardTargets is as in manifest.ImportedService.
	formerHardTargets []string
	// refusal is set if it has the pods of two workloads with one name.
	refusal string
}

// mergeChanges takes linear time for a few changes, as a stable sort of two sorted runs does. Most moves are in the largest workloads.
func (s *podSet) mergeChanges() {
	s.sorted = slices.DeleteFunc(s.sorted, func(member pod) bool {
		isRemoved := s.changes[member] < 0
		if isRemoved {
			s.changes[member]++
		}
		return isRemoved
	})
	var added []pod
	for member, count := range s.changes {
		for range count {
			added = append(added, member)
		}
	}
	slices.SortFunc(added, comparePlacements)
	s.sorted, s.changes = append(s.sorted, added...), map[pod]int{}
	slices.SortStableFunc(s.sorted, comparePlacements)
}

func comparePlacements(a, b pod) int {
	return cmp.Or(cmp.Compare(a.ordinal, b.ordinal), strings.Compare(a.machine.Value(), b.machine.Value()), cmp.Compare(a.port, b.port))
}

func (s *podSet) getSummary() *workload {
	if s.summary != nil {
		return s.summary
	}
	s.mergeChanges()
	newest := slices.MinFunc(s.sorted, compareRecency)
	found := &workload{podTemplate: newest.template.Value(), labels: s.labels, pods: s.sorted, placements: make([]manifest.Placement, 0, s.count)}
	found.position = input.Position{File: found.file, Line: int(newest.line)}
	for _, member := range s.sorted {
		if kind := member.template.Value().callerKind; !slices.Contains(found.callerKinds, kind) {
			found.callerKinds = append(found.callerKinds, kind)
		}
		switch member.state {
		case podPending:
			found.pendingCount++
		case podPlaced:
			template := member.template.Value()
			found.placements = append(found.placements,
				manifest.Placement{Machine: member.machine.Value(), Port: member.port, CallerPorts: template.callerPorts, PortMappings: template.portMappings})
			found.lastOrdinal = int(member.ordinal)
		}
		if member.state == newest.state {
			found.replace = selectStricter(found.replace, member.template.Value().replace)
			for name := range strings.FieldsSeq(member.claims.Value()) {
				found.claims = append(found.claims, claimName{s.namespace, name})
			}
		}
	}
	found.selectProbe()
	s.summary = found
	return found
}

// selectProbe takes the commonest probe of the pods that pass none to lumen wait, or else of all, since an agent of an earlier
// release ignores theirs. It prefers the older of two equally common probes: the first pod of a rollout may never work.
func (w *workload) selectProbe() {
	counts, allPassProbes := map[unique.Handle[podTemplate]]int{}, true
	for _, member := range w.pods {
		if member.state == podPlaced {
			counts[member.template]++
			allPassProbes = allPassProbes && member.template.Value().passesProbe
		}
	}
	probeCounts, totalCount := map[podProbe]int{}, 0
	for template, count := range counts {
		if allPassProbes || !template.Value().passesProbe {
			w.probe, totalCount = template.Value().probe, totalCount+count
			probeCounts[w.probe] += count
		}
	}
	w.otherProbeCount = 0
	if len(probeCounts) <= 1 {
		return
	}
	selected, selectedCount := pod{}, 0
	for _, member := range w.pods {
		count := probeCounts[member.template.Value().probe]
		if member.state == podPlaced && (count > selectedCount || count > 0 && count == selectedCount && compareRecency(member, selected) > 0) {
			selected, selectedCount = member, count
		}
	}
	if w.probe = selected.template.Value().probe; !allPassProbes {
		w.otherProbeCount = totalCount - selectedCount
	}
}

// compareRecency puts the newest placed pod first, so that the annotations of a rollout apply with its first pod.
func compareRecency(a, b pod) int {
	order := cmp.Or(cmp.Compare(a.state, b.state), cmp.Compare(b.creationTime, a.creationTime), cmp.Compare(a.line, b.line))
	if order == 0 && a.template != b.template {
		return strings.Compare(fmt.Sprint(a.template.Value()), fmt.Sprint(b.template.Value()))
	}
	return order
}

// mergePods adds the pods of other. It copies the slices, which are those of a podSet's summary.
func (w *workload) mergePods(other *workload) {
	w.placements, w.claims = slices.Concat(w.placements, other.placements), slices.Concat(w.claims, other.claims)
	w.pendingCount, w.replace = w.pendingCount+other.pendingCount, selectStricter(w.replace, other.replace)
	w.pods, w.callerKinds = slices.Concat(w.pods, other.pods), slices.Concat(w.callerKinds, other.callerKinds)
	w.selectProbe()
}
