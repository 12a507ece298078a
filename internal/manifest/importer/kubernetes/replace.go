package kubernetes

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/manifest"
)

// ephemeralVolumeKeys are the keys of a volume whose content does not outlive its pod.
var ephemeralVolumeKeys = []string{"name", "emptyDir", "configMap", "secret", "downwardAPI", "projected", "image", "ephemeral"}

// isWaitVolume reports whether a hostPath volume is one of deploy/kubernetes/lumen-wait.yaml. Every node has them, and they hold no data.
func isWaitVolume(name, path any) bool {
	return name == "lumen-binary" && path == "/usr/bin/lumend" || name == "lumen-socket" && path == "/run/lumen"
}

// claimName is that of a PersistentVolumeClaim.
type claimName struct{ Namespace, Name string }

// selectStricter relies on the order never, after_fence, always.
func selectStricter(a, b manifest.ReplacePolicy) manifest.ReplacePolicy {
	if a == manifest.ReplaceAlways || b == manifest.ReplaceNever {
		return b
	}
	return a
}

// chooseReplacePolicy allows only what Kubernetes itself does when a node is lost: it replaces the
// pod of a ReplicaSet at once, and that of a StatefulSet once the node is known to be off.
func chooseReplacePolicy(object *Object, controllerKind string) (policy manifest.ReplacePolicy, claims []string) {
	switch {
	case object.Spec.NodeSelector.Hostname != "":
	case controllerKind == replicaSetKind || controllerKind == "ReplicationController":
		policy = manifest.ReplaceAlways
	case controllerKind == statefulSetKind:
		policy = manifest.ReplaceAfterFence
	}
	for _, mounted := range object.Spec.Volumes {
		for key, source := range mounted {
			switch fields, _ := source.(map[string]any); {
			case slices.Contains(ephemeralVolumeKeys, key):
			case key == "hostPath" && isWaitVolume(mounted["name"], fields["path"]):
			case key == "persistentVolumeClaim":
				name, _ := fields["claimName"].(string)
				claims = append(claims, cmp.Or(name, "?"))
				policy = selectStricter(policy, manifest.ReplaceAfterFence)
			case key == "nfs" || key == "iscsi":
				policy = selectStricter(policy, manifest.ReplaceAfterFence)
			default:
				policy = manifest.ReplaceNever
			}
		}
	}
	return policy, claims
}

// volume is a PersistentVolume.
type volume struct {
	claim claimName
	// isRemote says that every node can reach it. That of a CSI driver with local disks has a node affinity.
	isRemote bool
}

func convertVolume(object *Object) volume {
	spec := &object.Spec
	return volume{spec.ClaimRef, spec.NodeAffinity == nil && (spec.CSI != nil || spec.NFS != nil || spec.ISCSI != nil)}
}

func restrictByClaims(imported *manifest.Import, workloads []*workload, volumes []volume) {
	mayBeLocal := map[claimName]bool{}
	for _, listed := range volumes { // a released volume still names its claim
		mayBeLocal[listed.claim] = mayBeLocal[listed.claim] || !listed.isRemote
	}
	for _, found := range workloads {
		for _, claim := range found.claims {
			isLocal, isKnown := mayBeLocal[claim]
			if !isKnown && found.replace != manifest.ReplaceNever {
				imported.AddNotef(found.position, "%s is never replaced, because the volume of claim %s may be local; save the persistentvolumes too", found.serviceName, claim.Name)
			}
			if isLocal || !isKnown {
				found.replace = manifest.ReplaceNever
			}
		}
	}
}
