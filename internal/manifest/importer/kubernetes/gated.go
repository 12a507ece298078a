package kubernetes

import (
	"slices"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// defaultSuffix lets a pod of another namespace name a workload of the default one.
const defaultSuffix = "." + defaultNamespace

// serviceNames has the name of each service under itself, under its serviceKey and, if that applies, with defaultSuffix,
// and "" for a workload without a placed pod.
type serviceNames map[serviceKey]string

// resolveName takes the first of candidates that a workload has, so that no edge passes to another namespace while a pod is pending.
func (n serviceNames) resolveName(candidates ...string) string {
	for _, candidate := range candidates {
		for _, key := range []serviceKey{serviceKey(candidate), newServiceKey(candidate)} {
			if name, isKnown := n[key]; isKnown {
				return name
			}
		}
	}
	return ""
}

func addGatedService(imported *manifest.Import, found *workload, names serviceNames, errors *input.ErrorList) {
	service := imported.AddService(found.serviceName, found.position)
	service.Type, service.Placements, service.IsUnordered, service.Replace = manifest.TypeGated, found.placements, !found.hasOrdinals, found.replace
	service.OwnerKind = found.getOwnerKind()
	if found.isStatic { // no admission policy reaches it, so Lumen can only probe it
		service.Type = manifest.TypeExternal
	}
	probe := found.probe.buildProbe()
	probe.IsFromPod = true
	service.Launch.Probe = probe
	if found.refusal != "" && imported.Previous != nil {
		keepFormerService(imported, service, names)
		return
	}
	if found.probe.loss != "" {
		imported.AddNotef(found.position, "%s %s, because %s", service.Name, describeProbeLoss(probe), found.probe.loss)
	}
	if count := found.otherProbeCount; count > 0 {
		imported.SetAsidef(found.position, "%d of %d pods of %s declare another readiness probe than the one that applies to all", count, len(found.placements), service.Name)
	}
	if key := found.annotations.unknownKey; key != "" {
		imported.SetAsidef(found.position, "%s has the unknown annotation %.80q", service.Name, key)
	}
	declared, fallback := found.annotations, service.Policy
	if former := imported.FindPreviousService(service.Name); former != nil {
		fallback = former.Policy
	}
	parseAnnotations(service, declared, fallback, errors)
	service.FormerHardTargets = found.formerHardTargets
	addDependencies(imported, service, found, names)
}

// addDependencies keeps the former edges beside an annotation that has something other than names.
func addDependencies(imported *manifest.Import, service *manifest.ImportedService, found *workload, names serviceNames) {
	isListed, isMalformed := map[string]bool{}, false
	addDependency := func(name string, isSoft bool) {
		if name != "" && !isListed[name] {
			isListed[name] = true
			service.DependsOn = append(service.DependsOn, manifest.ImportedDependency{Service: name, Soft: isSoft, Position: found.position})
		}
	}
	former, formerEdges := imported.FindPreviousService(service.Name), listFormerEdges(imported, service, names)
	for index, list := range []string{found.annotations.DependsOn, found.annotations.SoftDependsOn} {
		for _, name := range splitNames(list) {
			candidates, isSoft := []string{found.qualifyName(name), name}, index == 1
			// The workload of the pod's namespace may only lack a pod. A hard edge then passes to another only with an operator's
			// approval, and a soft one only if the active plan has it.
			if isSoft && imported.Previous != nil && names[serviceKey(name+defaultSuffix)] != "" &&
				!slices.ContainsFunc(formerEdges, func(edge manifest.ImportedDependency) bool { return edge.Service == names.resolveName(name) }) {
				candidates = candidates[:1]
			}
			switch target := names.resolveName(candidates...); {
			case target != "":
				addDependency(target, isSoft)
			case former != nil && !input.IsValidName(name):
				isMalformed = true
				imported.SetAsidef(found.position, "%s -> %.80q: no valid name, so the former edges stay", service.Name, name)
			case len(candidates) == 1:
				imported.SetAsidef(found.position, "%s -> %s: dropped, because no pod of namespace %s belongs to it; for that of default, write %[2]s%[4]s", service.Name, name, found.namespace, defaultSuffix)
			default:
				imported.SetAsidef(found.position, "%s -> %s: dropped, because no pod belongs to it; declare both in the base file", service.Name, name)
			}
		}
	}
	if isMalformed {
		for _, edge := range formerEdges {
			addDependency(edge.Service, edge.Soft)
		}
	}
}

// listFormerEdges returns the edges of service in the active plan, as far as their targets are still workloads.
func listFormerEdges(imported *manifest.Import, service *manifest.ImportedService, names serviceNames) (edges []manifest.ImportedDependency) {
	former := imported.FindPreviousService(service.Name)
	if former == nil {
		return nil
	}
	for _, edge := range former.DependsOn {
		if edge.Service == manifest.OrchestratorID {
			continue
		}
		if target := names[newServiceKey(imported.Previous.Services[edge.Service].Name)]; target != "" {
			edges = append(edges, manifest.ImportedDependency{Service: target, Soft: edge.Soft, Position: service.Position})
		}
	}
	return edges
}
