package kubernetes

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"net/netip"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// Kind is the kind of an Object.
type Kind string

// The kinds that a Cluster holds.
const (
	KindNamespace Kind = "Namespace"
	KindNode      Kind = "Node"
	KindPod       Kind = "Pod"
	KindVolume    Kind = "PersistentVolume"
)

// itemID is the hash of an object's kind, namespace and name. The names of the pods would double the memory.
type itemID uint64

var itemSeed = maphash.MakeSeed()

// Item is all that a plan needs of an Object. Most updates of an object leave it equal.
type Item struct {
	id itemID
	// value is a pod, a manifest.ImportedMachine, a volume or a namespaceName, or nil if the object never matters.
	value any
	// skipReason says why the object gives no machine or instance.
	skipReason string
}

type namespaceName string

// ConvertObject is safe for concurrent use. A note on an object without a position names its node or workload instead.
func (o Options) ConvertObject(object *Object, position input.Position) Item {
	metadata := &object.Metadata
	item := Item{id: itemID(maphash.Comparable(itemSeed, [...]string{string(object.Kind), metadata.Namespace, metadata.Name}))}
	switch {
	case metadata.Name == "":
		item.skipReason = "items without a name"
	case object.Kind == KindNamespace:
		item.value = namespaceName(metadata.Name)
	case object.Kind == KindVolume:
		item.value = convertVolume(object)
	case object.Kind == KindNode:
		item.value = o.convertNode(object, position)
	case object.Kind != KindPod:
		item.skipReason = fmt.Sprintf("items of kind %.40q", object.Kind)
	case findController(object).Kind == "Job":
		item.skipReason = "pods of jobs"
	case (object.Status.Phase == "Succeeded" || object.Status.Phase == "Failed") && metadata.DeletionTimestamp == "":
		// The kubelet also gives a terminating pod one of these phases.
		item.skipReason = skipReasons[podTerminating]
	default:
		converted := o.convertPod(object, position)
		item.value, item.skipReason = converted, skipReasons[converted.state]
	}
	return item
}

func (o Options) convertNode(node *Object, position input.Position) manifest.ImportedMachine {
	position.File = cmp.Or(position.File, "node "+node.Metadata.Name)
	machine := manifest.ImportedMachine{Name: node.Metadata.Name, Domain: node.Metadata.Labels[o.DomainLabel], Position: position}
	for _, address := range node.Status.Addresses {
		if parsed, err := netip.ParseAddr(address.Address); err == nil && address.Type == "InternalIP" && !machine.Address.IsValid() {
			machine.Address = parsed.Unmap()
		}
	}
	return machine
}
