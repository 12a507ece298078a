package protocolsim

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/bytediff"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/server/coordinator"
)

const (
	maxPlanChangeInterval = 6 * time.Second
	maxPreparationTime    = 500 * time.Millisecond
)

// getPreparationTime returns how long a node takes to build the successor or the scheduler of a plan.
func getPreparationTime(next *plan.Plan) time.Duration {
	return time.Duration(next.Revision.Nonce % uint64(maxPreparationTime))
}

// planState follows the plan changes of a run. simulation.plan stays the plan of lumen init.
type planState struct {
	versions []*plan.Plan             // the activated ones, oldest first
	encoded  map[plan.Revision][]byte // all that were proposed
	// isFinal holds the rollbacks that end a run, after which the conditions of the recovery apply.
	isFinal      map[plan.Revision]bool
	activeIndex  region.LedgerIndex
	movedMachine *machine // one whose grants may be charged to another domain than its first
}

func (p *planState) getLatest() *plan.Plan { return p.versions[len(p.versions)-1] }

// requestPlanChange is an operator who changes the plan during the faults, and rolls it back after them.
func (s *simulation) requestPlanChange(n *node) {
	leader, active := n.replica.Coordinator(), n.getState().Plan()
	if !leader.IsLeading() || !s.isInFaultPhase() && s.plans.isFinal[active.Revision] {
		return
	}
	successor := plan.NewSuccessor(active, s.random.Uint64())
	s.reclaimRows(successor, n.getState())
	n.getState().NoteProcesses(successor)
	if !active.HasUIDs() && s.isInFaultPhase() && s.random.drawChance(0.7) {
		successor.KeepLegacyFormat()
	}
	name := s.drawPlanChange(successor, active)
	successor.RevokeMachines(n.getState().IsMachineIdle, n.getState().MayBeOn)
	next, err := successor.Build()
	if err != nil && !active.HasUIDs() { // the change needs UIDs
		return
	}
	requireValue(next, err)
	s.plans.encoded[next.Revision], s.plans.isFinal[next.Revision] = next.Encode(), !s.isInFaultPhase()
	stopsRemoved := !s.isInFaultPhase() || s.random.drawChance(0.3)
	bundle := plan.Bundle{Revision: next.Revision, Plan: s.plans.encoded[next.Revision]}
	if base, isApplied := s.plans.encoded[active.Revision]; isApplied {
		bundle = bundle.ReplacePlan(bytediff.Compute(base, bundle.Plan))
	}
	// Unlike the operator API this checks nothing, so the ledger's own refusals are exercised.
	leader.ChangePlan(coordinator.PlanChange{
		Bundle: bundle.Encode(),
		Activation: ledger.PlanActivation{
			Revision: next.Revision, Event: ledger.Event{Action: strings.TrimPrefix(name, "final ")}, StopsRemoved: stopsRemoved, HoldsTakeovers: true,
		},
		OnDistributed: func() {
			leader.PrepareSuccessor(s.readClock(n.host))
			s.scheduleInput(n.process, getPreparationTime(next), func(clock.Instant) {
				leader.ActivatePlan(next.Revision)
			})
		},
		OnFinished: func(err error) {
			s.writeTrace("%s to plan %s: %v", name, next.Revision, err)
			if err == nil {
				s.noteStep(n.process, name)
			} else {
				s.result.Counts["failed plan change"]++
			}
		},
	})
	s.noteStep(n.process, "staged plan")
}

func (s *simulation) drawPlanChange(successor *plan.Successor, active *plan.Plan) (name string) {
	instance, machine := region.InstanceID(s.random.IntN(len(active.Instances))), region.MachineID(s.random.IntN(len(active.Machines)))
	switch placement := active.Instances[instance]; {
	case s.settings.hasAutomaticHandover: // the normal scheduler knows only the first plan
		return "equal plan"
	case !s.isInFaultPhase():
		successor.Restore(s.plan)
		return "final rollback"
	case s.random.drawChance(0.15):
		successor.Restore(drawOne(s.random, s.plans.versions[:active.Revision.Version()]...))
		return "rollback"
	case s.random.drawChance(0.4) && !placement.IsRemoved && placement.Machine != machine && !active.Machines[machine].IsRemoved:
		successor.Move(instance, machine, 0)
		return "move"
	default:
		changed := s.drawChangedManifest()
		if s.settings.changesIdentities {
			s.changeIdentities(changed, active)
		}
		successor.Declare(plan.Compile(changed), s.random.drawChance(0.7))
		return "apply"
	}
}

// drawChangedManifest raises no service's watts above the first manifest's, whose budgets must suffice in the end.
func (s *simulation) drawChangedManifest() *manifest.Manifest {
	changed, random := *s.manifest, s.random
	changed.Domains, changed.Machines, changed.Services = slices.Clone(changed.Domains), slices.Clone(changed.Machines), slices.Clone(changed.Services)
	changed.Domains[random.IntN(len(changed.Domains))].Budget += drawWatts(random, 0, 1) * 10
	if random.drawChance(0.3) {
		changed.Machines = changed.Machines[:len(changed.Machines)-1]
	} else if random.drawChance(0.3) { // it never boots, and changes the relay group
		changed.Machines = append(changed.Machines, manifest.Machine{Name: fmt.Sprint("added", random.IntN(3)), Address: netip.IPv6Loopback()})
	}
	if random.drawChance(0.2) {
		changed.Machines[0].Domain, s.plans.movedMachine = region.DomainID(random.IntN(len(changed.Domains))), s.machines[0]
	}
	if random.drawChance(0.3) {
		changed.Services = changed.Services[:len(changed.Services)-1]
	} else if random.drawChance(0.4) {
		added := drawService(random, len(changed.Machines))
		added.Name = fmt.Sprint("added", len(s.plans.encoded))
		changed.Services = append(changed.Services, added)
	}
	for id := range changed.Services {
		changeService(random, &changed, id)
	}
	if s.settings.hasReplacements {
		changeReplacements(random, &changed)
	}
	if s.settings.reclaimsRows {
		s.addTransientRows(&changed)
	}
	changed.Orchestrator.DependsOn = nil
	return &changed
}

func changeService(random randomSource, changed *manifest.Manifest, id int) {
	service := &changed.Services[id]
	service.Instances = slices.DeleteFunc(drawPermutation(random, service.Instances), func(instance manifest.Instance) bool {
		return int(instance.Machine) >= len(changed.Machines) || random.drawChance(0.15)
	})
	if random.drawChance(0.3) {
		service.Instances = append(service.Instances, manifest.Instance{Machine: region.MachineID(random.IntN(len(changed.Machines)))})
	}
	service.MinReady = max(1, min(service.MinReady, len(service.Instances)))
	if random.drawChance(0.25) {
		service.DependsOn = drawDependencies(random, id, len(changed.Services))
	}
	service.DependsOn = slices.DeleteFunc(slices.Clone(service.DependsOn), func(edge manifest.Dependency) bool { return int(edge.Service) >= len(changed.Services) })
	if random.drawChance(0.2) {
		service.StartWatts, service.RunWatts = service.StartWatts/2, service.RunWatts/2
	}
	changePreparation(random, service)
}

func (s *simulation) recordNodeEvent(event history.Event) {
	if event.Kind != history.PlanActivated {
		s.recordEvent(event)
	} else if event.LedgerIndex > s.plans.activeIndex {
		s.followActivation(event)
	}
}

func (s *simulation) followActivation(event history.Event) {
	activated := requireValue(plan.Decode([]byte(event.Detail)))
	s.checkReusedRows(s.plans.getLatest(), activated)
	s.countIdentityChanges(s.plans.getLatest(), activated)
	s.plans.versions, s.plans.activeIndex = append(s.plans.versions, activated), event.LedgerIndex
	s.writeTrace("plan %s from generation %d: %+v", activated.Revision, event.Generation, *activated)
	event.Detail = requireValue(rehearsal.DescribePlan(activated))
	s.recordEvent(event)
	s.emulator.SetPlan(s.now, activated)
	s.restartAgentsAfterPlanChange()
}

// undoPlanChanges returns "" once the region runs what the first manifest declares, and nothing else.
func (s *simulation) undoPlanChanges() string {
	latest := s.plans.getLatest()
	if !s.plans.isFinal[latest.Revision] || len(s.plans.encoded) > 0 && s.invariants.getLatestEntry().state.StagedPlan() != nil {
		for _, move := range latest.Moves { // the ledger refuses to move a running instance back
			if state := s.invariants.getLatestEntry().state; state.Plan().Revision == latest.Revision && !state.GetInstance(move.Destination).IsHeld() {
				stopped := target.Target{Kind: target.Instance, ID: uint32(move.Destination)}
				s.queueControl(ledger.Control{Action: ledger.ActionStop, Target: stopped, IsForced: true, KeepsDependents: true})
			}
		}
		return "the plan is not rolled back"
	}
	for _, id := range s.listEmulatedInstances() {
		placement := s.emulator.GetPlacement(id)
		if placement.IsRemoved && s.emulator.GetState(id).Phase.IsOpen() && (!id.IsReplacement() || !s.isFirstGatedPlacement(placement)) {
			return "the removed instance " + latest.FormatInstance(id) + " is not stopped"
		}
	}
	if moved := s.plans.movedMachine; moved != nil {
		s.plans.movedMachine = nil
		s.cutHostPower(moved.host, time.Millisecond)
		return moved.name + " reboots"
	}
	return ""
}

// isFirstGatedPlacement reports whether the first manifest declares a gated instance with the service, machine and port of added.
func (s *simulation) isFirstGatedPlacement(added plan.Instance) bool {
	services := s.manifest.Services
	return int(added.Service) < len(services) && services[added.Service].Type == manifest.TypeGated &&
		slices.Contains(services[added.Service].Instances, manifest.Instance{Machine: added.Machine, Port: added.Port})
}
