package kubernetes

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// formatKindSuffix relies on Kubernetes allowing no "_" in a name.
func (k workloadKey) formatKindSuffix() string { return "_" + strings.ToLower(k.kind) }

func (k workloadKey) isController() bool {
	return k.kind != annotatedKind && k.kind != calledKind && k.kind != string(KindPod)
}

// getNameRank is lowest for the workload that gets a contested name.
func (w *workload) getNameRank() int {
	return slices.Index([]bool{
		w.kind == annotatedKind,
		w.isEstablished,
		w.kind == statefulSetKind, // data may be stored under its name
		w.isController(),          // a single pod may be a client, as of kubectl run
		w.kind != calledKind,
		true,
	}, true)
}

func compareNameRanks(a, b *workload) int {
	return cmp.Or(a.getNameRank()-b.getNameRank(), strings.Compare(a.kind, b.kind), strings.Compare(a.name, b.name), strings.Compare(a.namespace, b.namespace),
		strings.Compare(a.selection, b.selection))
}

// markEstablishedWorkloads keeps a new controller from taking the service, and so the dependents, of another. It needs Import.Previous.
func (c *Cluster) markEstablishedWorkloads(imported *manifest.Import, workloads []*workload) {
	controllers := map[string][]*workload{}
	for _, found := range workloads {
		if name := found.formatName(); found.isController() {
			controllers[name] = append(controllers[name], found)
		}
	}
	maps.DeleteFunc(c.nameHolders, func(name string, _ workloadKey) bool { return controllers[name] == nil })
	for name, candidates := range controllers {
		key, isKnown := c.nameHolders[name]
		// A StatefulSet that has got the service never returns it, since data may be stored under its name.
		canReplaceHolder := len(candidates) > 1 || candidates[0].kind == statefulSetKind
		if imported.FindPreviousService(name) == nil {
			key = slices.MinFunc(candidates, compareNameRanks).workloadKey
		} else if !isKnown || canReplaceHolder && !slices.ContainsFunc(candidates, func(found *workload) bool { return found.workloadKey == key }) {
			key = inferNameHolder(imported, candidates).workloadKey
		}
		c.nameHolders[name] = key
		for _, found := range candidates {
			found.isEstablished = found.workloadKey == key
		}
	}
}

// inferNameHolder returns the one of candidates that the active plan most likely has under their name, as after a restart of the sync.
func inferNameHolder(imported *manifest.Import, candidates []*workload) *workload {
	unsuffixed := slices.DeleteFunc(slices.Clone(candidates), func(found *workload) bool {
		return imported.FindPreviousService(found.qualifyName(found.name+found.formatKindSuffix())) != nil
	})
	if len(unsuffixed) > 0 {
		candidates = unsuffixed
	}
	return slices.MinFunc(candidates, func(a, b *workload) int {
		return cmp.Or(countPlacementChanges(imported, a)-countPlacementChanges(imported, b), compareNameRanks(a, b))
	})
}

// countPlacementChanges returns the number of instances that the service with the name of found would gain or lose with its pods.
func countPlacementChanges(imported *manifest.Import, found *workload) (changeCount int) {
	differences := map[string]int{}
	for _, instance := range imported.FindPreviousService(found.formatName()).Instances {
		differences[imported.Previous.Machines[instance.Machine].Name]--
	}
	for _, placement := range found.placements {
		differences[input.ConvertName(placement.Machine)]++
	}
	for _, difference := range differences {
		changeCount += max(difference, -difference)
	}
	return changeCount
}
