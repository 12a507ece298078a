package supervisor

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// FindSpec also accepts the ID of a preparation, which runs as a oneshot with its instance's user,
// environment, directory and log. Its only deadline is the timeout of prepare.
func FindSpec(specs map[region.InstanceID]Spec, id region.InstanceID) (spec Spec, isKnown bool) {
	if !id.IsPreparation() {
		spec, isKnown = specs[id]
		return spec, isKnown
	}
	spec, isKnown = specs[id.Original()]
	spec.Type, spec.StartTimeout, spec.Warmup = manifest.TypeOneshot, spec.Prepare.Timeout, 0
	spec.Command, spec.StopCommand, spec.Probe = spec.PrepareCommand, nil, manifest.NewProbe(manifest.ProbeRunning)
	return spec, isKnown
}

// getDirectoryUser returns the instance whose directory id uses.
func getDirectoryUser(id region.InstanceID) region.InstanceID {
	if id.IsPreparation() {
		return id.Original()
	}
	return id
}
