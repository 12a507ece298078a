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

// ReclaimSeedOffset is where plan changes begin to reuse IDs, in each half of a range of seeds.
// The seeds with an automatic handover activate plans in standby from there on.
const ReclaimSeedOffset = PreparationSeedOffset / 2

// reclaimRows keeps the rows of the first plan, by whose IDs the recovery is judged.
func (s *simulation) reclaimRows(successor *plan.Successor, state *ledger.State) {
	if s.settings.reclaimsRows {
		isUnused := state.BuildUnusedFilter()
		successor.ReclaimRows(state.Generation(), func(id region.InstanceID) bool { return int(id) >= len(s.plan.Instances) && isUnused(id) })
		successor.ReclaimMachines(func(id region.MachineID) bool { return int(id) >= len(s.plan.Machines) && state.IsMachineUnused(id) })
	}
}

// addTransientRows adds what the next manifest most likely removes. The machine never boots.
func (s *simulation) addTransientRows(changed *manifest.Manifest) {
	name := fmt.Sprint("transient", len(s.plans.encoded))
	service := drawService(s.random, len(changed.Machines))
	service.Name, service.Instances, service.MinReady = name, nil, 1
	changed.Services = append(changed.Services, service)
	for id := range changed.Services {
		if service := &changed.Services[id]; s.random.drawChance(0.6) {
			service.Instances = append(slices.Clip(service.Instances), manifest.Instance{Machine: region.MachineID(s.random.IntN(len(changed.Machines)))})
		}
	}
	changed.Machines = append(changed.Machines, manifest.Machine{Name: name, Address: netip.IPv6Loopback()})
}

// checkReusedRows requires that no process carries an ID that next gives to another instance, and drops the saved states with that ID.
func (s *simulation) checkReusedRows(active, next *plan.Plan) {
	reused := plan.ListReusedRows(active, next)
	for range reused.Machines {
		s.result.Counts["reused machine ID"]++
	}
	for range reused.Services {
		s.result.Counts["reused service ID"]++
	}
	for _, id := range reused.Instances {
		s.result.Counts["reused instance ID"]++
		for _, m := range s.machines {
			for _, hosted := range s.emulator.ListHosted(m.id) {
				if hosted.Original() != id {
					continue
				}
				if s.emulator.GetState(hosted).Phase.IsOpen() || s.emulator.GetState(id.PreparationID()).Phase.IsOpen() {
					s.reportFailure("plan %s reuses the ID of %s, which runs on %s", next.Revision, active.FormatInstance(hosted), m.name)
				}
				delete(m.isRecorded, hosted)
				delete(m.isRecorded, id.PreparationID())
			}
		}
	}
}
