package ledger

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// lumen recover may have lost a plan version that moves an instance with data. An agent with that version does not register, so its machine
// stays unaccounted. Invariant (P3): such an instance gets no grant while MayLackPlanVersions, and none once the leader has
// read a lost version that places its UID on an unaccounted machine.

// NoteSourceCount takes the number of the lost ledger's nodes, and of those whose directories the recovery has read. Only a majority holds every commit.
func (s *Snapshot) NoteSourceCount(sourceCount, nodeCount int) {
	s.lacksSourceQuorum = s.lacksSourceQuorum || 2*sourceCount <= nodeCount
}

// LacksSourceQuorum reports whether the ledger of a recovery snapshot begins with MayLackPlanVersions.
func (s *Snapshot) LacksSourceQuorum() bool { return s.lacksSourceQuorum }

// MayLackPlanVersions reports whether most machines may hold a plan that the sources of lumen recover have missed.
func (s *State) MayLackPlanVersions() bool {
	return s.lacksSourceQuorum && 2*s.unaccountedCount > s.unrevokedCount
}

// ListUnaccountedMachines returns the machines that have neither registered nor been fenced since lumen recover.
func (s *State) ListUnaccountedMachines() (machines []region.MachineID) {
	for id := 0; len(machines) < s.unaccountedCount; id++ {
		if s.machines[id].IsUnaccounted {
			machines = append(machines, region.MachineID(id))
		}
	}
	return machines
}

// IsLostRevision reports whether revision is known not to lead to the active plan. One that is older than the listed versions is not.
func (s *State) IsLostRevision(revision plan.Revision) bool {
	versions := s.plans.versions
	isListed := slices.ContainsFunc(versions, func(version PlanVersion) bool { return version.Revision == revision })
	return !isListed && revision.ChangeCount > 0 && (len(versions) == 0 || !versions[0].Revision.IsNewerThan(revision))
}

// BuildLostMoveControls returns a stop for each instance that may also run where a lost version places it. Each takes effect once, so
// that an operator can end it. If the plans cannot be compared, it returns that error, and a warning if all nodes can decode one.
func (s *State) BuildLostMoveControls(lost *plan.Plan) (controls []Control, _ error) {
	moves, err := plan.ListLostMoves(s.plan, lost)
	if err != nil {
		warning := Control{
			Action: ActionWarn, Detail: "no instance is held; stop each one that the lost versions have moved, or it can run twice",
			Attribution: Attribution{
				RequestID: RequestID(fmt.Sprintf("lost-plan-%s", lost.Revision)), Actor: SystemActor,
				Reason: fmt.Sprintf("the moves that lumen recover has lost are unknown: %v", err),
			},
		}
		if s.CheckControl(&warning) == nil {
			controls = append(controls, warning)
		}
		return controls, err
	}
	isAccounted := make(map[string]bool, len(s.machines))
	for id := range s.machines {
		isAccounted[strings.ToLower(s.plan.Machines[id].Name)] = !s.machines[id].IsUnaccounted
	}
	for _, move := range moves {
		if isAccounted[strings.ToLower(move.MachineName)] {
			continue
		}
		controls = append(controls, Control{
			Action: ActionStop, Target: target.Target{Kind: target.Instance, ID: uint32(move.Instance)}, IsForced: true, HoldsAsRetired: true,
			Detail: "held as retired; repeat the move, or run lumen start for it",
			Attribution: Attribution{
				RequestID: RequestID(fmt.Sprintf("lost-move-%s-%d", lost.Revision, move.Instance)), Actor: SystemActor,
				Reason: fmt.Sprintf("plan version %d, which lumen recover has lost, places it on %s", lost.Revision.Version(), move.MachineName),
			},
		})
	}
	return controls, nil
}
