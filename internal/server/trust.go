package server

import (
	"context"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/membership"
	"lumen.example/lumen.git/internal/network/pki"
)

// trustPollInterval is the longest that a follower accepts a certificate after it has applied the revocation.
const trustPollInterval = 100 * time.Millisecond

// repeatStep calls step after each delay that it returns, until it fails or ctx ends.
func repeatStep(ctx context.Context, step func() (time.Duration, error)) error {
	for {
		delay, err := step()
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
	}
}

// trustService changes the trusted CAs and the revocations, stores them, and announces them to the agents.
type trustService struct {
	*process
	trust          *membership.TrustStore
	trustAnnouncer membership.TrustAnnouncer
}

func (s *trustService) getTrust() (trust pki.Trust) {
	s.withReplica(func(_ clock.Instant, replica *Replica) { trust = replica.Coordinator().State().Trust() })
	return trust
}

// enforceTrust applies the ledger's revocations to this node. It does no I/O, so a hung disk cannot delay it.
func (s *trustService) enforceTrust(ctx context.Context) error {
	var enforcedIndex region.LedgerIndex
	return repeatStep(ctx, func() (time.Duration, error) {
		if trust := s.getTrust(); trust.Index != enforcedIndex {
			enforcedIndex = trust.Index
			s.directory.Credentials.EnforceTrust(trust)
		}
		return trustPollInterval, nil
	})
}

// followTrust stores the ledger's trust on this node, off the replica's lock because it syncs files.
func (s *trustService) followTrust(ctx context.Context) error {
	var storedIndex, failedIndex region.LedgerIndex
	return repeatStep(ctx, func() (time.Duration, error) {
		trust := s.getTrust()
		if trust.Index == storedIndex {
			return trustPollInterval, nil
		}
		if err := s.trust.Adopt(trust); err == nil {
			storedIndex = trust.Index
		} else if failedIndex != trust.Index {
			failedIndex = trust.Index
			s.Logger.Error("trust not stored; retrying", "ledger_index", trust.Index, "error", err)
		}
		return trustPollInterval, nil
	})
}

// announceTrust tells the agents while this node leads.
func (s *trustService) announceTrust(ctx context.Context) error {
	return repeatStep(ctx, func() (time.Duration, error) {
		acknowledgedCount, err := s.trustAnnouncer.Announce(ctx, s.newAgentClient(), s.getTrustAudience())
		if acknowledgedCount > 0 {
			return trustPollInterval, err
		}
		return announcementInterval, err
	})
}

// getTrustAudience lists no agent unless this node leads and the trust has ever changed.
func (s *trustService) getTrustAudience() (audience membership.TrustAudience) {
	s.withReplica(func(_ clock.Instant, replica *Replica) {
		state := replica.Coordinator().State()
		audience = membership.TrustAudience{Trust: state.Trust(), Plan: state.Plan()}
		if !replica.Coordinator().IsLeading() || audience.Trust.Index == 0 {
			return
		}
		audience.Registrations = make([]region.LedgerIndex, len(state.Plan().Machines))
		for id := range audience.Registrations {
			if machine := state.GetMachine(region.MachineID(id)); machine.Status.IsConfirmed() {
				audience.Registrations[id] = machine.Registration
			}
		}
	})
	return audience
}
