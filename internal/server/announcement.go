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
func (p *process) needsAnnouncement(membership client.Membership) bool {
	return membership.IsNewerThan(p.directory.Config.GetInitialMembership())
}

// announceMembership calls, while this node leads, each machine that may lack the membership. That
// includes every silent machine, whose copy may have been damaged since it was acknowledged.
func (p *process) announceMembership(ctx context.Context) error {
	for {
		if !clock.Sleep(ctx, announcementInterval) {
			return ctx.Err()
		}
		membership, isLeader := p.getMembership()
		if !isLeader || !p.needsAnnouncement(membership) {
			continue
		}
		var silent, uninformed []region.MachineID
		p.visitMachines(func(id region.MachineID, machine *ledger.Machine) {
			if !machine.Status.IsConfirmed() {
				silent = append(silent, id)
			} else if !p.announcer.IsInformed(id, membership) {
				uninformed = append(uninformed, id)
			}
		})
		p.announcer.Plan = p.getPlan()
		err := p.announcer.Announce(ctx, membership, silent, uninformed)
		p.announcer.Plan = nil // or it would stay in memory after a plan change
		if err != nil {
			return err
		}
	}
}

func (p *process) visitMachines(visit func(region.MachineID, *ledger.Machine)) {
	p.withReplica(func(_ clock.Instant, replica *Replica) {
		for id := range region.MachineID(len(p.getPlan().Machines)) {
			if !p.getPlan().IsRevoked(id) {
				visit(id, replica.Coordinator().State().GetMachine(id))
			}
		}
	})
}
