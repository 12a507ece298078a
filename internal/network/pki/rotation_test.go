package pki

import (
	"errors"
	"net/netip"
	"testing"
)

func TestReplacementsNeverLeaveUnusableCredentials(t *testing.T) {
	first, identity := mustCreateAuthority(t), NewAgentIdentity("m1", 1)
	second, err := first.NewSuccessor()
	if err != nil {
		t.Fatal(err)
	}
	agent, isPersisted := mustIssue(t, first.WithIssueIndex(5), identity), false
	var diskErr error
	persist := func() error {
		isPersisted = diskErr == nil
		return diskErr
	}
	replaceKeyPair := func(authority *Authority, identity Identity) error {
		pair, err := authority.Issue(identity, netip.Addr{})
		return errors.Join(err, agent.ReplaceKeyPair(pair, persist))
	}
	replaceRoots := func(encoded []byte) error {
		roots, err := ParseRoots(encoded)
		return errors.Join(err, agent.ReplaceRoots(roots, persist))
	}
	expectChange := func(name string, expected bool, err error) {
		t.Helper()
		if (err == nil) != expected || isPersisted != expected {
			t.Errorf("%s: error %v, persisted %t; expected a change: %t", name, err, isPersisted, expected)
		}
		isPersisted = false
	}
	expectChange("another machine's certificate", false, replaceKeyPair(first.WithIssueIndex(6), NewAgentIdentity("m2", 2)))
	expectChange("an earlier certificate", false, replaceKeyPair(first.WithIssueIndex(4), identity))
	expectChange("a CA that is not trusted yet", false, replaceKeyPair(second.WithIssueIndex(6), identity))
	expectChange("another cluster's CA", false, replaceRoots(mustCreateAuthority(t).RootsPEM))
	expectChange("both CAs", true, replaceRoots(second.RootsPEM))
	diskErr = errors.New("disk full")
	expectChange("a failed write", false, replaceKeyPair(second.WithIssueIndex(6), identity))
	diskErr = nil
	expectChange("retiring its own CA", false, replaceRoots(second.KeyPair.Certificate))
	earlier := agent.Self()
	expectChange("the new CA's certificate", true, replaceKeyPair(second.WithIssueIndex(6), identity))
	expectChange("retiring the first CA", true, replaceRoots(second.KeyPair.Certificate))
	if agent.CheckRevocation(earlier) == nil || agent.CheckRevocation(agent.Self()) != nil || agent.Fingerprint() != first.Fingerprint() {
		t.Errorf("expected the same fingerprint, and only %+v revoked", earlier)
	}
}
