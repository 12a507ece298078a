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

// workload describes a podSet. Its podTemplate is that of the newest pod, with the strictest replace and the commonest probe of all placed pods.
type workload struct {
	podTemplate
	// serviceName is shared only by the selections of one controller.
	serviceName  string
	labels       map[string]string
	pods         []pod
	placements   []manifest.Placement
	lastOrdinal  int
	pendingCount int
	claims       []claimName
	position     input.Position
	// revisionProbes has the probes that differ from probe, by revision.
	revisionProbes map[string]manifest.Probe
	// otherProbeCount is the number of placed pods that declare another probe than the one that they get.
	otherProbeCount int
	// formerHardTargets is as in manifest.ImportedService.
	formerHardTargets []string
	// isEstablished says that the active plan has this controller under its name.
	isEstablished bool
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
	found.setRevisionProbes()
	s.summary = found
	return found
}

// selectProbe prefers the older of two equally common probes: the first pod of a rollout may never work.
func (w *workload) selectProbe() {
	counts, selected := map[unique.Handle[podTemplate]]int{}, pod{}
	for _, member := range w.pods {
		if member.state == podPlaced {
			counts[member.template]++
		}
	}
	probeCounts := map[podProbe]int{}
	for template, count := range counts {
		w.probe = template.Value().probe
		probeCounts[w.probe] += count
	}
	if len(probeCounts) <= 1 {
		return
	}
	selectedCount := 0
	for _, member := range w.pods {
		count := probeCounts[member.template.Value().probe]
		if member.state == podPlaced && (count > selectedCount || count == selectedCount && compareRecency(member, selected) > 0) {
			selected, selectedCount = member, count
		}
	}
	w.probe = selected.template.Value().probe
}

// setRevisionProbes gives a revision its own probe if all its pods agree on it. Pending and terminating pods count, since they can run before the next import.
func (w *workload) setRevisionProbes() {
	w.revisionProbes, w.otherProbeCount = nil, 0
	if !slices.ContainsFunc(w.pods, func(member pod) bool { return member.template.Value().probe != w.probe }) {
		return
	}
	probes, isAmbiguous := map[string]podProbe{}, map[string]bool{"": true}
	for _, member := range w.pods {
		template := member.template.Value()
		if former, isKnown := probes[template.revision]; isKnown && former != template.probe {
			isAmbiguous[template.revision] = true
		}
		probes[template.revision] = template.probe
	}
	for revision, probe := range probes {
		if probe != w.probe && !isAmbiguous[revision] {
			if w.revisionProbes == nil {
				w.revisionProbes = map[string]manifest.Probe{}
			}
			w.revisionProbes[revision] = probe.buildProbe()
		}
	}
	for _, member := range w.pods {
		if template := member.template.Value(); member.state == podPlaced && template.probe != w.probe && isAmbiguous[template.revision] {
			w.otherProbeCount++
		}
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
	w.pods = slices.Concat(w.pods, other.pods)
	w.selectProbe()
	w.setRevisionProbes()
}

// nameWorkloads returns them sorted. It merges one of calledKind, such as an orphaned pod, into the workload that has its name.
// So it does with pods that wait for the name which an annotation gives others, as in a rollout that adds the annotation.
func nameWorkloads(imported *manifest.Import, workloads []*workload) (named []*workload) {
	slices.SortFunc(workloads, compareNameRanks)
	byName := map[string]*workload{}
	for _, found := range workloads {
		name := found.formatName()
		if holder := byName[name]; holder != nil && !holder.isStatic && holder.selection == found.selection &&
			(found.kind == calledKind || found.isCaller && holder.kind == annotatedKind && holder.namespace == found.namespace) {
			holder.hasOrdinals = holder.hasOrdinals && !found.hasOrdinals // two parts of a StatefulSet are not in the order of its ordinals
			holder.mergePods(found)
			continue
		}
		named = append(named, found)
		if former := named[max(0, len(named)-2)]; former.selection != found.selection && former.namespace == found.namespace && former.name == found.name && former.kind == found.kind {
			found.serviceName = former.serviceName
			continue
		}
		found.serviceName = name
		for suffixed := found.name; byName[found.serviceName] != nil; {
			suffixed += found.formatKindSuffix()
			found.serviceName = found.qualifyName(suffixed)
		}
		byName[found.serviceName] = found
		if found.serviceName != name {
			imported.SetAsidef(found.position, "the workload of this pod is named %s, because another has its name; its pods need that name as the annotation lumen.example/service", found.serviceName)
		}
		if count := len(found.placements); found.kind == statefulSetKind && count > 0 && found.lastOrdinal != count-1 {
			imported.AddNotef(found.position, "the indexes of %s differ from its ordinals, because the %d placed pods end at ordinal %d", found.serviceName, count, found.lastOrdinal)
		}
	}
	return named
}
