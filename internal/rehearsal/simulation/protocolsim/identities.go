package protocolsim

import (
	"fmt"
	"net/netip"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// IdentitySeedOffset is where manifests begin to change the ports, machines and machine names of instances, in each range of ReclaimSeedOffset seeds.
// Every fourth of those seeds begins with a plan without UIDs.
const IdentitySeedOffset = 200_000

// changeIdentities replaces the instances of the first manifest's services by some of those that run now, at other placements.
func (s *simulation) changeIdentities(changed *manifest.Manifest, active *plan.Plan) {
	random := s.random
	for id := range changed.Services {
		service := &changed.Services[id]
		activeID, isDeclared := active.FindService(service.Name)
		if !isDeclared || service.Type == manifest.TypeGated || len(active.Services[activeID].Instances) == 0 || random.drawChance(0.4) {
			continue
		}
		service.Instances, service.InstanceIDs = nil, map[region.InstanceIndex]string{}
		for index, row := range active.Services[activeID].Instances {
			placement := active.GetPlacement(row)
			if random.drawChance(0.3) || int(placement.Machine) >= min(len(changed.Machines), len(s.machines)) {
				placement.Machine = region.MachineID(random.IntN(len(changed.Machines)))
			}
			if random.drawChance(0.3) {
				placement.Port = uint16(1000 + 100*id + 10*index + random.IntN(3))
			}
			if service.Instances = append(service.Instances, placement); active.HasUIDs() && random.drawChance(0.7) {
				service.InstanceIDs[region.InstanceIndex(index)] = active.FormatManifestID(row)
			}
		}
		service.MinReady = min(service.MinReady, len(service.Instances))
	}
	if active.HasUIDs() && random.drawChance(0.15) { // it never boots under this name
		machine := random.IntN(len(changed.Machines))
		changed.Machines, changed.FormerMachineNames = slices.Clone(changed.Machines), map[region.MachineID]string{region.MachineID(machine): changed.Machines[machine].Name}
		changed.Machines[machine].Name, changed.Machines[machine].Address = fmt.Sprint("renamed", machine), netip.IPv6Loopback()
	}
}

// countIdentityChanges shows that the seeds reach each kind of change.
func (s *simulation) countIdentityChanges(active, next *plan.Plan) {
	if next.HasUIDs() != active.HasUIDs() {
		s.result.Counts["migration to UIDs"]++
	}
	for _, continuation := range plan.ListContinuations(active, next) {
		switch from, to := next.Instances[continuation.Origin].Machine, next.Instances[continuation.Destination].Machine; {
		case from == to:
			s.result.Counts["UID at another port"]++
		case next.GetFormerName(to) != "":
			s.result.Counts["UID on a renamed machine"]++
		default:
			s.result.Counts["UID on another machine"]++
		}
	}
}

// checkPlacementGrants requires that an entry grants no row while another of its UID has an open grant (P3), also one that is never launched.
// It counts the faults that such a wait outlasts.
func (s *simulation) checkPlacementGrants(previous, state *ledger.State) {
	compiled := state.Plan()
	for id := range region.InstanceID(len(previous.Plan().Instances)) {
		record := state.GetInstance(id)
		isGranted := record.Phase.IsOpen() && record.Generation > previous.GetInstance(id).Generation && record.Generation == state.Generation()
		for _, other := range compiled.ListOtherPlacements(id) {
			staysOpen := previous.Plan().HasSameInstance(compiled, other) && previous.GetInstance(other).Phase.IsOpen() && state.GetInstance(other).Phase.IsOpen()
			if isGranted && staysOpen {
				s.reportFailure("%s is granted at index %d beside the open grant of %s, which has its UID", compiled.FormatInstance(id), state.Index(), compiled.FormatInstance(other))
			}
		}
		if !previous.GetInstance(id).AwaitsPredecessor() {
			continue
		}
		if state.Term() != previous.Term() {
			s.result.Counts["new term during a wait for a predecessor"]++
		}
		predecessor, exists := previous.FindPredecessor(previous.Plan(), id)
		if machine := previous.Plan().Instances[predecessor].Machine; exists && state.GetMachine(machine).BootID != previous.GetMachine(machine).BootID {
			s.result.Counts["reboot that ends a wait for a predecessor"]++
		}
	}
}
