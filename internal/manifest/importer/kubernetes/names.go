package kubernetes

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// Invariant: a service has the pods of one workload. Of two with one name, only the one with the service's owner_kind in the
// active plan is imported. Without that, nothing tells which is meant, and neither is.

// getOwnerKind returns what the admission policy passes for its pods, or "" if that may differ among them.
func (w *workload) getOwnerKind() string {
	hasOtherKind := slices.ContainsFunc(w.callerKinds, func(kind string) bool { return kind != "" && kind != w.kind })
	if hasOtherKind || w.isStatic || w.kind == annotatedKind || w.kind == calledKind || !input.IsValidName(w.kind) {
		return ""
	}
	return w.kind
}

// compareWorkloads puts the namesakes together, with an annotated one first and one of calledKind last.
func compareWorkloads(a, b *workload) int {
	getRank := func(w *workload) int {
		return slices.Index([]bool{w.kind == annotatedKind, w.kind != calledKind, true}, true)
	}
	return cmp.Or(strings.Compare(a.serviceName, b.serviceName), getRank(a)-getRank(b), strings.Compare(a.kind, b.kind),
		strings.Compare(a.namespace, b.namespace), strings.Compare(a.selection, b.selection))
}

// nameWorkloads returns them sorted. It merges one of calledKind, such as an orphaned pod, into the workload that has its name.
// So it does with pods that wait for the name which an annotation gives others, as in a rollout that adds the annotation.
func nameWorkloads(imported *manifest.Import, workloads []*workload) (named []*workload) {
	for _, found := range workloads {
		found.serviceName = found.formatName()
	}
	slices.SortFunc(workloads, compareWorkloads)
	var holder *workload
	for _, found := range workloads {
		if holder == nil || holder.serviceName != found.serviceName {
			holder = found
		} else if !holder.isStatic && holder.selection == found.selection &&
			(found.kind == calledKind || found.isCaller && holder.kind == annotatedKind && holder.namespace == found.namespace) {
			holder.hasOrdinals = holder.hasOrdinals && !found.hasOrdinals // two parts of a StatefulSet are not in the order of its ordinals
			holder.mergePods(found)
			continue
		}
		named = append(named, found)
		if count := len(found.placements); found.kind == statefulSetKind && count > 0 && found.lastOrdinal != count-1 {
			imported.AddNotef(found.position, "the indexes of %s differ from its ordinals, because the %d placed pods end at ordinal %d", found.serviceName, count, found.lastOrdinal)
		}
	}
	return named
}

// resolveNamesakes leaves one workload of each name. It takes the result of nameWorkloads.
func resolveNamesakes(imported *manifest.Import, workloads []*workload) (resolved []*workload) {
	for len(workloads) > 0 {
		count := 1
		for count < len(workloads) && workloads[count].serviceName == workloads[0].serviceName {
			count++
		}
		resolved, workloads = append(resolved, selectNamesake(imported, workloads[:count])), workloads[count:]
	}
	return resolved
}

// selectNamesake returns the one that the active plan has, or else their union with a refusal.
func selectNamesake(imported *manifest.Import, namesakes []*workload) *workload {
	index := -1
	if former := imported.FindPreviousService(namesakes[0].serviceName); former != nil && former.OwnerKind != "" {
		index = slices.IndexFunc(namesakes, func(found *workload) bool { return found.getOwnerKind() == former.OwnerKind })
	}
	selected := namesakes[max(index, 0)]
	for _, other := range namesakes {
		if other == selected {
			continue
		}
		conflict := fmt.Sprintf("%s and %s both have the name %s; rename one, or give its pods the annotation lumen.example/service",
			selected.describeOwner(), other.describeOwner(), selected.serviceName)
		if index >= 0 {
			imported.SetAsidef(other.position, "%s; until then the second is left out", conflict)
		} else {
			selected.refusal = conflict
			selected.mergePods(other)
		}
	}
	return selected
}

func (k workloadKey) describeOwner() string {
	if k.kind == "" || k.kind == annotatedKind || k.kind == calledKind {
		return "pods of namespace " + k.namespace
	}
	return fmt.Sprintf("%s %s/%s", k.kind, k.namespace, k.name)
}

// checkNamesakes is the Import.Validate of an import. The base file may omit their name.
func checkNamesakes(workloads []*workload, merged *manifest.Manifest) (err error) {
	for _, found := range workloads {
		if found.refusal != "" && slices.ContainsFunc(merged.Services, func(service manifest.Service) bool { return newServiceKey(service.Name) == found.getServiceKey() }) {
			err = errors.Join(err, fmt.Errorf("%v: %s", found.position, found.refusal))
		}
	}
	return err
}

// setAsideNamesakes leaves out those whose name the active plan lacks. The others get its placements.
func setAsideNamesakes(imported *manifest.Import, workloads []*workload) []*workload {
	return slices.DeleteFunc(workloads, func(found *workload) bool {
		if found.refusal == "" {
			return false
		}
		imported.SetAsidef(found.position, "%s; until then the plan keeps what it had under that name", found.refusal)
		former := imported.FindPreviousService(found.serviceName)
		if former != nil {
			found.placements = imported.ListPreviousPlacements(former)
		}
		return former == nil
	})
}

// keepFormerService gives the service of namesakes no annotation of theirs. It adds no instance for a moved pod, which may be either's.
func keepFormerService(imported *manifest.Import, service *manifest.ImportedService, names serviceNames) {
	former := imported.FindPreviousService(service.Name)
	service.StartWatts, service.RunWatts, service.StartEstimate, service.Priority = former.StartWatts, former.RunWatts, former.StartEstimate, former.Priority
	service.Replace, service.IsUnordered, service.OwnerKind = manifest.ReplaceNever, false, former.OwnerKind
	if former.Type.HasOtherSupervisor() {
		service.Type = former.Type
	}
	service.DependsOn = listFormerEdges(imported, service, names)
}
