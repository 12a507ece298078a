package plansync

import (
	"cmp"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// These match the refusals of a change to a service with an open grant. The API names that service only in the message.
var (
	typeRefusalPattern      = regexp.MustCompile(`^the type of service (\S+) cannot change`)
	placementRefusalPattern = regexp.MustCompile(`^(\S+)/\d+ (?:has a new placement|needs the data directory)`)
)

// restrictions are what the leader has refused in one round. Only it knows which instances may still run.
type restrictions struct {
	reservedAddresses map[netip.Addr]string // as in manifest.Import
	// isTypeFixed has the lowercase names of the services that cannot change. It is false if only a placement was refused.
	isTypeFixed map[string]bool
}

// applyWithRestrictions repeats apply while each refusal adds a restriction.
func applyWithRestrictions(apply func(restrictions) error) error {
	known := restrictions{isTypeFixed: map[string]bool{}}
	for {
		err := apply(known)
		if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || !known.addRefusal(refusal) {
			return err
		}
	}
}

func (r *restrictions) addRefusal(refusal *client.Error) (isNew bool) {
	if refusal.AddressConflict != nil {
		isNew, r.reservedAddresses = r.reservedAddresses == nil, refusal.AddressConflict.RemovedMachines
		return isNew && r.reservedAddresses != nil
	}
	for _, pattern := range []*regexp.Regexp{typeRefusalPattern, placementRefusalPattern} {
		if match := pattern.FindStringSubmatch(refusal.Message); match != nil {
			name := strings.ToLower(match[1])
			_, isKnown := r.isTypeFixed[name]
			r.isTypeFixed[name] = pattern == typeRefusalPattern
			return !isKnown
		}
	}
	return false
}

// restrictImport sets aside the refused changes of static pods that still have a grant, and those of a type.
func (r *restrictions) restrictImport(imported *manifest.Import) {
	imported.ReservedAddresses = r.reservedAddresses
	if len(r.isTypeFixed) == 0 {
		return
	}
	for _, service := range imported.Services {
		isTypeFixed, isRefused := r.isTypeFixed[strings.ToLower(input.ConvertName(service.Name))]
		if isTypeFixed || isRefused && service.Type == manifest.TypeExternal {
			keepFormerPlacements(imported, service)
		}
	}
}

// keepFormerPlacements gives service its type and instances of Import.Previous, or no instance if that lacks it.
func keepFormerPlacements(imported *manifest.Import, service *manifest.ImportedService) {
	former := cmp.Or(imported.FindPreviousService(service.Name), &manifest.Service{Policy: service.Policy})
	// Previous lacks the former probe, and the new one alone would list the pod at a port that it may have lost (P5).
	probe := &service.Launch.Probe
	for _, instance := range former.Instances {
		hasPort := slices.ContainsFunc(service.Placements, func(pod manifest.Placement) bool { return pod.Port == instance.Port })
		if instance.Port != 0 && !hasPort && probe.Kind != manifest.ProbeDefault && probe.UsesPort() {
			check := manifest.NewProbe(manifest.ProbeTCP)
			check.Port = instance.Port
			probe.Also = append(slices.Clip(probe.Also), check)
			break
		}
	}
	imported.SetAsidef(service.Position, "%s keeps its former type and instances, if any, because a former pod still has a grant; that ends once its port is closed or its machine reboots; otherwise give the new pod another name", service.Name)
	if former.Type.HasOtherSupervisor() {
		service.Type, service.Replace = former.Type, former.Replace
	}
	service.Placements = imported.ListPreviousPlacements(former)
}
