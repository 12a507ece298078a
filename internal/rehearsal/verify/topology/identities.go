package topology

import (
	"iter"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// HasUIDs reports whether this version stores UIDs. The first version implies them, and the plans of earlier releases have none.
func (t *Topology) HasUIDs() bool { return t.identities != nil }

// GetIdentity returns the identity of an instance that is no replacement. Without HasUIDs that is its ordinal.
func (t *Topology) GetIdentity(id region.InstanceID) history.Identity {
	service, ordinal := t.ServiceOf[id], t.GetOrdinal(id)
	if int(service) >= len(t.identities) || int(ordinal) >= len(t.identities[service]) {
		return history.Identity{UID: region.InstanceUID{Ordinal: ordinal}}
	}
	return t.identities[service][ordinal]
}

// ListOtherPlacements yields the other instances that have the UID of id: its earlier or later placements.
func (t *Topology) ListOtherPlacements(id region.InstanceID) iter.Seq[region.InstanceID] {
	return func(yield func(region.InstanceID) bool) {
		if !t.HasUIDs() || t.IsReplacement(id) {
			return
		}
		service := t.ServiceOf[id]
		for _, ordinal := range t.sharedUIDs[serviceUID{service, t.GetIdentity(id).UID}] {
			if other := t.GetInstanceID(service, ordinal); other != id && !yield(other) {
				return
			}
		}
	}
}

type serviceUID struct {
	service region.ServiceID
	uid     region.InstanceUID
}

// setIdentities gives a reclaimed instance the identity that it had in previous.
func (t *Topology) setIdentities(identities [][]history.Identity, previous *Topology) {
	t.identities, t.sharedUIDs = identities, map[serviceUID][]region.InstanceIndex{}
	for service := range region.ServiceID(len(identities)) {
		firstOrdinals := make(map[region.InstanceUID]region.InstanceIndex, len(identities[service]))
		for ordinal := range region.InstanceIndex(len(identities[service])) {
			identity := &identities[service][ordinal]
			if t.isReclaimed[service][ordinal] {
				*identity = history.Identity{UID: region.InstanceUID{Ordinal: ordinal}}
				if int(service) < len(previous.identities) && int(ordinal) < len(previous.identities[service]) {
					*identity = previous.identities[service][ordinal]
				}
			}
			key := serviceUID{service, identity.UID}
			if first, isShared := firstOrdinals[key.uid]; !isShared {
				firstOrdinals[key.uid] = ordinal
			} else if t.sharedUIDs[key] == nil {
				t.sharedUIDs[key] = []region.InstanceIndex{first, ordinal}
			} else {
				t.sharedUIDs[key] = append(t.sharedUIDs[key], ordinal)
			}
		}
	}
}
