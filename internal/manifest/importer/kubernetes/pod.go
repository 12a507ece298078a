package kubernetes

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unique"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/podprobe"
)

// podState says whether a pod is an instance. A lower value describes its workload better.
type podState uint8

const (
	podPlaced podState = iota
	podTerminating
	podPending
)

var skipReasons = [...]string{podTerminating: "pods that have ended or are being deleted", podPending: "pods without a node"}

// pod takes 40 bytes, since a region has millions.
type pod struct {
	template unique.Handle[podTemplate]
	machine  unique.Handle[string]
	claims   unique.Handle[string] // the names, separated by spaces
	// creationTime is in Unix seconds, and only compared with that of other pods.
	creationTime uint32
	line         int32
	ordinal      int32 // 0 outside a StatefulSet
	port         uint16
	state        podState
}

// podTemplate is what the pods of one revision of a workload share.
type podTemplate struct {
	workloadKey
	file        string // as in input.Position
	annotations annotations
	probe       podProbe
	passesProbe bool // to lumen wait
	isStatic    bool
	hasOrdinals bool
	// isCaller means that it has the init container of the admission policy.
	isCaller     bool
	callerKind   string             // its manifest.OwnerKindVariable, which an adoption by another controller does not change
	callerPorts  manifest.HostPorts // as in manifest.Placement
	portMappings manifest.PortMappings
	// replace does not consider the pod's claims.
	replace manifest.ReplacePolicy
}

// findController returns the managing owner, which need not be the first. Its kind is empty if the pod has none.
func findController(object *Object) ownerReference {
	owners := object.Metadata.OwnerReferences
	if index := slices.IndexFunc(owners, func(owner ownerReference) bool { return owner.Controller }); index >= 0 {
		return owners[index]
	}
	if len(owners) == 1 { // a filtered export may lack the flag
		return owners[0]
	}
	return ownerReference{}
}

func (o Options) findWorkload(object *Object, controller ownerReference) workloadKey {
	metadata := &object.Metadata
	key := workloadKey{namespace: cmp.Or(metadata.Namespace, defaultNamespace), name: metadata.Labels[o.ServiceLabel]}
	switch {
	case metadata.Annotations.Service != "": // the name is complete
		key.kind, key.name = annotatedKind, metadata.Annotations.Service
	case key.name != "":
	case controller.Name == "" || controller.Kind == string(KindNode): // a static pod is named after its node
		key.kind, key.name = string(KindPod), strings.TrimSuffix(metadata.Name, "-"+object.Spec.NodeName)
	default:
		hash := cmp.Or(metadata.Labels["pod-template-hash"], metadata.Labels["rollouts-pod-template-hash"])
		key.kind, key.name = controller.Kind, cmp.Or(strings.TrimSuffix(controller.Name, "-"+hash), metadata.Name)
	}
	if name := findCalledService(object); name != "" && key.kind != annotatedKind && !strings.EqualFold(name, key.qualifyName(key.name)) && key.kind != "" {
		key.kind, key.name = calledKind, name
	}
	if o.selectors != nil {
		key.selection = o.selectors.encodeMatches(metadata.Labels)
	}
	return key
}

// findWaitCommand returns that of the admission policy's init container, or nil.
func findWaitCommand(object *Object) []string {
	for _, c := range object.Spec.InitContainers {
		if count := len(c.Command); c.Name == "lumen-wait" && count > 2 && c.Command[1] == "wait" && strings.HasPrefix(c.Command[count-2], "--address=") {
			return c.Command
		}
	}
	return nil
}

// findCalledService returns the service for which the pod waits, or "".
func findCalledService(object *Object) string {
	if command := findWaitCommand(object); command != nil {
		return strings.ReplaceAll(command[len(command)-1], "$(LUMEN_POD)", object.Metadata.Name)
	}
	return ""
}

// findCallerPorts prefers --port, since the pod of an earlier admission policy has no variable.
func findCallerPorts(object *Object) manifest.HostPorts {
	for _, argument := range findWaitCommand(object) {
		if port, isPort := strings.CutPrefix(argument, "--port="); isPort && port != "0" {
			return manifest.HostPorts(port)
		}
	}
	return manifest.HostPorts(findWaitVariable(object, manifest.HostPortsVariable))
}

// findWaitVariable returns the value that the admission policy has given the init container's variable name, or "".
func findWaitVariable(object *Object, name string) string {
	for _, c := range object.Spec.InitContainers {
		for _, variable := range c.Env {
			if variable.Name == name {
				return variable.Value
			}
		}
	}
	return ""
}

func (o Options) convertPod(object *Object, position input.Position) pod {
	controller := findController(object)
	key := o.findWorkload(object, controller)
	replace, claims := chooseReplacePolicy(object, controller.Kind)
	isStatic, portMappings := controller.Kind == string(KindNode), listPortMappings(object)
	findProbedPort := podprobe.KeepPort
	if isStatic && findCalledService(object) == "" && !object.Spec.HostNetwork { // the agent knows only the machine's address
		findProbedPort = portMappings.FindHostPort
	}
	converted := pod{
		template: unique.Make(podTemplate{
			workloadKey: key, file: cmp.Or(position.File, "workload "+key.namespace+"/"+key.name), annotations: object.Metadata.Annotations,
			probe: translateProbe(object, findProbedPort), passesProbe: findWaitVariable(object, manifest.PodProbesVariable) != "", isCaller: findCalledService(object) != "", callerPorts: findCallerPorts(object),
			callerKind: findWaitVariable(object, manifest.OwnerKindVariable), portMappings: portMappings, isStatic: isStatic, hasOrdinals: controller.Kind == statefulSetKind, replace: replace,
		}),
		machine: unique.Make(object.Spec.NodeName), claims: unique.Make(strings.Join(claims, " ")),
		creationTime: uint32(max(0, object.Metadata.CreationTimestamp.Unix())), line: int32(position.Line), port: selectPort(object),
	}
	if controller.Kind == statefulSetKind {
		ordinal, _ := strconv.ParseInt(strings.TrimPrefix(object.Metadata.Name, controller.Name+"-"), 10, 32)
		converted.ordinal = int32(ordinal)
	}
	if object.Metadata.DeletionTimestamp != "" {
		converted.state = podTerminating
	} else if object.Spec.NodeName == "" {
		converted.state = podPending
	}
	return converted
}

// selectPort returns the first TCP port that can be reached at the machine's address, or 0.
func selectPort(object *Object) uint16 {
	for _, container := range object.Spec.Containers {
		for _, port := range container.Ports {
			number := port.HostPort
			if object.Spec.HostNetwork {
				number = cmp.Or(number, port.ContainerPort)
			}
			if number != 0 && port.IsReachable() {
				return number
			}
		}
	}
	return 0
}

func listPortMappings(object *Object) (mappings manifest.PortMappings) {
	for _, container := range object.Spec.Containers {
		for _, port := range container.Ports {
			if port.HostPort != 0 && port.IsReachable() && !object.Spec.HostNetwork {
				mappings = mappings.AddMapping(port.HostPort, port.ContainerPort)
			}
		}
	}
	return mappings
}
