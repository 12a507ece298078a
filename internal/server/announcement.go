package server

import (
	"context"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

// announcementInterval is the pause between two rounds of calls.
const announcementInterval = time.Second

// needsAnnouncement is false for the membership that every directory has had since lumen init.
func (s *memberService) needsAnnouncement(membership client.Membership) bool {
	return membership.IsNewerThan(s.directory.Config.GetInitialMembership())
}

// announceMembership calls, while this node leads, each machine that may lack the membership. That
// includes every silent machine, whose copy may have been damaged since it was acknowledged.
func (s *memberService) announceMembership(ctx context.Context) error {
	for {
		if !clock.Sleep(ctx, announcementInterval) {
			return ctx.Err()
		}
		membership, isLeader := s.getMembership()
		if !isLeader || !s.needsAnnouncement(membership) {
			continue
		}
		var silent, uninformed []region.MachineID
		s.visitMachines(func(id region.MachineID, machine *ledger.Machine) {
			s.announcer.NoteRegistration(id, machine.Registration)
			if !machine.Status.IsConfirmed() {
				silent = append(silent, id)
			} else if !s.announcer.IsInformed(id, membership) {
				uninformed = append(uninformed, id)
			}
		})
		s.announcer.Plan = s.getPlan()
		err := s.announcer.Announce(ctx, membership, silent, uninformed)
		s.announcer.Plan = nil // or it would stay in memory after a plan change
		if err != nil {
			return err
		}
	}
}

func (s *memberService) visitMachines(visit func(region.MachineID, *ledger.Machine)) {
	s.withReplica(func(_ clock.Instant, replica *Replica) {
		for id := range region.MachineID(len(s.getPlan().Machines)) {
			if !s.getPlan().IsRevoked(id) {
				visit(id, replica.Coordinator().State().GetMachine(id))
			}
		}
	})
}
