package protocolsim

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// PreparationSeedOffset, added to the first seed of any kind, gives the lowest seed of that kind with prepare.
const PreparationSeedOffset = 500_000

// addPreparations gives most services a prepare. A preparation hangs only where a timeout ends it.
func addPreparations(random randomSource, declared *manifest.Manifest, actual *scenario.Scenario) {
	for id := range declared.Services {
		service := &declared.Services[id]
		if random.drawChance(0.2) {
			continue
		}
		service.Prepare = manifest.Preparation{
			IsDeclared: true, Estimate: service.StartEstimate / 2, Watts: drawWatts(random, 0, 6), Timeout: drawOne(random, 0, 2*time.Second, 20*time.Second),
		}
		for index := range actual.Starts[id] {
			start := &actual.Starts[id][index]
			start.PrepareDuration = random.drawDuration(drawOne(random, time.Second, 10*time.Second))
			if service.Prepare.Timeout > 0 && random.drawChance(0.1) {
				start.PrepareDuration = scenario.Never
			}
		}
	}
}

// changePreparation is the part of a plan change that alters or removes a prepare.
func changePreparation(random randomSource, service *manifest.Service) {
	if service.Prepare.IsDeclared && random.drawChance(0.3) {
		service.Prepare.Watts /= 2
	} else if service.Prepare.IsDeclared && random.drawChance(0.2) {
		service.Prepare = manifest.Preparation{}
	}
}

// adoptPreparation is adoptInstances for the preparation of an instance.
func (s *simulation) adoptPreparation(m *machine, id region.InstanceID) []region.InstanceState {
	if id.IsReplacement() {
		return nil
	}
	state := s.emulator.GetState(id.PreparationID())
	switch isRecorded := m.isRecorded[state.Instance]; {
	case !isRecorded && state.Phase.IsOpen():
		state.Phase = region.PhaseAdopted
	case !isRecorded:
		return nil
	}
	s.result.Counts["adopted preparation"] += countIf(state.Phase.IsOpen())
	return []region.InstanceState{state}
}

// checkOpenPreparation requires the latest ledger to charge a live preparation.
func (s *simulation) checkOpenPreparation(id region.InstanceID) {
	latest, actual := s.invariants.getLatestEntry(), s.emulator.GetState(id.PreparationID())
	if !id.IsReplacement() && actual.Phase.IsOpen() && latest.state.GetPreparationGrant(id) != actual.Grant {
		s.reportFailure("uncharged preparation: that of %s runs in generation %d, but the ledger at index %d holds state %d",
			s.plans.getLatest().FormatInstance(id), actual.Generation, latest.index, latest.state.GetPreparation(id))
	}
}

// checkGrantedPreparations requires that the entry after previous prepares nothing that it may not start.
func (s *simulation) checkGrantedPreparations(previous, state *ledger.State) {
	for _, id := range state.ListOpenPreparations() {
		machine := state.GetMachine(state.Plan().Instances[id].Machine)
		if previous.IsPreparing(id) || state.Index() != previous.Index()+1 || machine.Registration == state.Index() {
			continue
		}
		s.result.Counts["preparation"]++
		isOwned := machine.Owner == ledger.OwnerLumen || machine.Owner == ledger.OwnerUndecided && state.IsGated(id)
		if record := state.GetInstance(id); record.IsHeld() || record.IsHeldAfterDowntime() || state.IsPaused() || state.IsStandby() || !isOwned {
			s.reportFailure("forbidden preparation: %s is prepared at index %d, although it is held, paused or handed over", state.Plan().FormatInstance(id), state.Index())
		}
	}
}
