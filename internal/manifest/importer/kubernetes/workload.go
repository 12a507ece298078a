package kubernetes

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strconv"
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
)

// workloadKey identifies a controller. Its kind is empty for the pods that --service-label names.
type workloadKey struct{ namespace, name, kind string }

// workload is the pods of one controller.
type workload struct {
	workloadKey
	// serviceName is unique among the workloads.
	serviceName string
	labels      map[string]string // of its first pod
	annotations annotations       // the same
	probe       manifest.Probe    // the same
	probeLoss   string            // as in translateProbe
	isStatic    bool
	pods        []placedPod
	// replace is the strictest policy of its pods, apart from their claims.
	replace  manifest.ReplacePolicy
	claims   []claimName
	position input.Position
}

type placedPod struct {
	manifest.Placement
	ordinal int // 0 outside a StatefulSet
}

func (w *workload) listPlacements() (placements []manifest.Placement) {
	for _, pod := range w.pods {
		placements = append(placements, pod.Placement)
	}
	return placements
}

func (k workloadKey) qualifyName(name string) string {
	if k.namespace == defaultNamespace {
		return name
	}
	return name + "." + k.namespace
}

// findController returns the managing owner, which need not be the first. Its kind is empty if the pod has none.
func findController(pod *object) ownerReference {
	owners := pod.Metadata.OwnerReferences
	if index := slices.IndexFunc(owners, func(owner ownerReference) bool { return owner.Controller }); index >= 0 {
		return owners[index]
	}
	if len(owners) == 1 { // a filtered export may lack the flag
		return owners[0]
	}
	return ownerReference{}
}

func (r *reader) addPod(pod *object, position input.Position) {
	labels, controller := pod.Metadata.Labels, findController(pod)
	key := workloadKey{namespace: cmp.Or(pod.Metadata.Namespace, defaultNamespace), name: labels[r.options.ServiceLabel]}
	switch {
	case pod.Metadata.Annotations.Service != "": // the name is complete
		key = workloadKey{namespace: key.namespace, name: pod.Metadata.Annotations.Service, kind: annotatedKind}
	case key.name != "":
	case controller.Name == "" || controller.Kind == "Node": // a static pod is named after its node
		key.kind, key.name = "Pod", strings.TrimSuffix(pod.Metadata.Name, "-"+pod.Spec.NodeName)
	default:
		hash := cmp.Or(labels["pod-template-hash"], labels["rollouts-pod-template-hash"])
		key.kind, key.name = controller.Kind, cmp.Or(strings.TrimSuffix(controller.Name, "-"+hash), pod.Metadata.Name)
	}
	found := r.workloads[key]
	if found == nil {
		found = &workload{workloadKey: key, labels: labels, replace: manifest.ReplaceAlways, position: position}
		found.annotations, found.isStatic = pod.Metadata.Annotations, controller.Kind == "Node"
		found.probe, found.probeLoss = translateProbe(pod.Spec.Containers)
		r.workloads[key] = found
	}
	placed := placedPod{Placement: manifest.Placement{Machine: unique.Make(pod.Spec.NodeName).Value(), Port: selectPort(pod)}}
	if controller.Kind == statefulSetKind {
		placed.ordinal, _ = strconv.Atoi(strings.TrimPrefix(pod.Metadata.Name, controller.Name+"-"))
	}
	found.pods = append(found.pods, placed)
	found.restrictReplacement(pod, controller.Kind)
}

// selectPort returns the first TCP port that can be reached at the machine's address, or 0.
func selectPort(pod *object) uint16 {
	for _, container := range pod.Spec.Containers {
		for _, port := range container.Ports {
			number := port.HostPort
			if pod.Spec.HostNetwork {
				number = cmp.Or(number, port.ContainerPort)
			}
			address, _ := netip.ParseAddr(port.HostIP)
			if number != 0 && cmp.Or(port.Protocol, "TCP") == "TCP" && !address.IsLoopback() {
				return number
			}
		}
	}
	return 0
}

// completeWorkloads names the workloads and orders their pods. The order of the input affects neither.
func (r *reader) completeWorkloads() []*workload {
	// A StatefulSet keeps a contested name, since data may be stored under it.
	ranks := map[string]int{annotatedKind: -2, statefulSetKind: -1}
	workloads := slices.SortedFunc(maps.Values(r.workloads), func(a, b *workload) int {
		return cmp.Or(ranks[a.kind]-ranks[b.kind], strings.Compare(a.kind, b.kind), strings.Compare(a.name, b.name), strings.Compare(a.namespace, b.namespace))
	})
	isTaken := map[string]bool{}
	for _, found := range workloads {
		if found.serviceName = found.qualifyName(found.name); found.kind == annotatedKind {
			found.serviceName = found.name
		}
		if isTaken[found.serviceName] {
			found.serviceName = found.qualifyName(found.name + "_" + strings.ToLower(found.kind)) // Kubernetes allows no "_" in a name
			r.imported.AddNotef(found.position, "the workload of this pod is named %s, because another has its name; its pods need that name as the annotation lumen.example/service", found.serviceName)
		}
		isTaken[found.serviceName] = true
		slices.SortFunc(found.pods, func(a, b placedPod) int {
			return cmp.Or(cmp.Compare(a.ordinal, b.ordinal), strings.Compare(a.Machine, b.Machine), cmp.Compare(a.Port, b.Port))
		})
		if last := len(found.pods) - 1; found.kind == statefulSetKind && found.pods[last].ordinal != last {
			r.imported.AddNotef(found.position, "the indexes of %s differ from its ordinals, because the %d placed pods end at ordinal %d",
				found.serviceName, len(found.pods), found.pods[last].ordinal)
		}
		r.restrictByClaims(found)
	}
	return workloads
}
