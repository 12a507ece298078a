package kubernetes

import (
	"slices"

	"lumen.example/lumen.git/internal/manifest"
)

// ephemeralVolumeKeys are the keys of a volume whose content does not outlive its pod.
var ephemeralVolumeKeys = []string{"name", "emptyDir", "configMap", "secret", "downwardAPI", "projected", "image", "ephemeral"}

// claimName is that of a PersistentVolumeClaim.
type claimName struct{ Namespace, Name string }

// selectStricter relies on the order never, after_fence, always.
func selectStricter(a, b manifest.ReplacePolicy) manifest.ReplacePolicy {
	if a == manifest.ReplaceAlways || b == manifest.ReplaceNever {
		return b
	}
	return a
}

// restrictReplacement allows only what Kubernetes itself does when a node is lost: it replaces the
// pod of a ReplicaSet at once, and that of a StatefulSet once the node is known to be off.
func (w *workload) restrictReplacement(pod *object, controllerKind string) {
	policy := manifest.ReplaceNever
	switch {
	case pod.Spec.NodeSelector.Hostname != "":
	case controllerKind == replicaSetKind || controllerKind == "ReplicationController":
		policy = manifest.ReplaceAlways
	case controllerKind == statefulSetKind:
		policy = manifest.ReplaceAfterFence
	}
	for _, volume := range pod.Spec.Volumes {
		for key, source := range volume {
			switch {
			case slices.Contains(ephemeralVolumeKeys, key):
			case key == "persistentVolumeClaim":
				fields, _ := source.(map[string]any)
				name, _ := fields["claimName"].(string)
				w.claims = append(w.claims, claimName{w.namespace, name})
				policy = selectStricter(policy, manifest.ReplaceAfterFence)
			case key == "nfs" || key == "iscsi":
				policy = selectStricter(policy, manifest.ReplaceAfterFence)
			default:
				policy = manifest.ReplaceNever
			}
		}
	}
	w.replace = selectStricter(w.replace, policy)
}

// addVolume records whether every node can reach a PersistentVolume. That of a CSI driver with local
// disks has a node affinity.
func (r *reader) addVolume(volume *object) {
	spec := &volume.Spec
	r.isRemote[spec.ClaimRef] = spec.NodeAffinity == nil && (spec.CSI != nil || spec.NFS != nil || spec.ISCSI != nil)
}

func (r *reader) restrictByClaims(found *workload) {
	for _, claim := range found.claims {
		isRemote, isKnown := r.isRemote[claim]
		if !isKnown && found.replace != manifest.ReplaceNever {
			r.imported.AddNotef(found.position, "%s is never replaced, because the volume of claim %s may be local; save the persistentvolumes too", found.serviceName, claim.Name)
		}
		if !isRemote {
			found.replace = manifest.ReplaceNever
		}
	}
}
