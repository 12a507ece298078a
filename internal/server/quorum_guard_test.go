package server

import (
	"testing"

	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/network/pki"
)

func TestRevocationExcludesEachHostThatItMayCover(t *testing.T) {
	issuer := pki.Peer{Identity: pki.Identity{Role: pki.RoleIssuer, Name: "sync"}, IssueIndex: 5}
	node := pki.Peer{Identity: pki.NewLedgerIdentity("n1", 1), IssueIndex: 5}
	machine := pki.Peer{Identity: pki.NewAgentIdentity("m1", 1), IssueIndex: 9, Issuer: &issuer}
	otherIssuer := pki.Identity{Role: pki.RoleIssuer, Name: "other"}
	for name, test := range map[string]struct {
		revocation                                    pki.Revocation
		isSilent, expectsLostNode, expectsLostWitness bool
	}{
		"issuer":          {revocation: pki.Revocation{Identity: issuer.Identity}, expectsLostWitness: true},
		"earlier issuer":  {revocation: pki.Revocation{Identity: issuer.Identity, IssuedBefore: 5}},
		"other issuer":    {revocation: pki.Revocation{Identity: otherIssuer}},
		"unknown issuer":  {revocation: pki.Revocation{Identity: otherIssuer}, isSilent: true, expectsLostWitness: true},
		"node":            {revocation: pki.Revocation{Identity: node.Identity, IssuedBefore: 6}, expectsLostNode: true},
		"rotated node":    {revocation: pki.Revocation{Identity: node.Identity, IssuedBefore: 5}},
		"machine":         {revocation: pki.Revocation{Identity: machine.Identity}, expectsLostWitness: true},
		"rotated machine": {revocation: pki.Revocation{Identity: machine.Identity, IssuedBefore: 9}},
	} {
		certificates := []pki.Peer{node, machine}
		if test.isSilent {
			clear(certificates)
		}
		exclusion := excludeRevokedHosts(test.revocation, certificates)
		isWitnessLost := exclusion.IsWitnessLost(consensus.Witness{Machine: 1})
		if (exclusion.LostNode == 1) != test.expectsLostNode || isWitnessLost != test.expectsLostWitness {
			t.Errorf("%s: LostNode = %d, IsWitnessLost = %t, expected %+v", name, exclusion.LostNode, isWitnessLost, test)
		}
	}
}
