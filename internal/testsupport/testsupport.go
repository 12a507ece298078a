// Package testsupport holds what the tests of several packages share. Only tests import it.
package testsupport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/pki"
)

const pollInterval = 10 * time.Millisecond

// WaitUntil polls condition, and fails the test if it is still false after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, condition func() bool) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(pollInterval) {
		// The order gives the condition one evaluation after the timeout, even on a loaded host.
		expired := time.Since(start) > timeout
		if condition() {
			return
		}
		if expired {
			t.Fatalf("condition is still false after %v", timeout)
		}
	}
}

// SkipIfShort leaves a slow test out of go test -short, which has 2 minutes on 2 cores (docs/testing.md).
// That is any test with a cluster of real processes or a browser, and any other of more than about a second.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}

// ExpectKnownIssue marks a test as expected to fail: it skips while an issue of the README shows, and fails once that is gone.
func ExpectKnownIssue(t testing.TB, isPresent bool, symptom string) {
	t.Helper()
	if !isPresent {
		t.Fatalf("no longer true: %s; make this a regression test, and remove the known issue", symptom)
	}
	t.Skip("known issue: ", symptom)
}

// LoopbackBlock is a block 127.X.Y.0/24, in which a test may bind fixed ports.
type LoopbackBlock struct{ x, y byte }

// NewLoopbackBlock draws a random block and reserves it against other tests until this one ends.
func NewLoopbackBlock(t testing.TB) LoopbackBlock {
	t.Helper()
	var err error
	for range 100 {
		// Example manifests use the low values of X.
		block := LoopbackBlock{x: byte(128 + rand.IntN(127)), y: byte(rand.IntN(256))}
		var reservation net.Listener
		reservation, err = net.Listen("unix", "@lumen-test-"+block.GetAddress(0).String())
		if err == nil {
			t.Cleanup(func() { reservation.Close() })
			return block
		}
	}
	t.Fatalf("reserve a loopback block: %v", err)
	return LoopbackBlock{}
}

// GetAddress returns 127.X.Y.host.
func (b LoopbackBlock) GetAddress(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, b.x, b.y, byte(host)})
}

// GetEndpoint returns 127.X.Y.host:port.
func (b LoopbackBlock) GetEndpoint(host int, port uint16) netip.AddrPort {
	return netip.AddrPortFrom(b.GetAddress(host), port)
}

// Authority issues credentials that exist only in memory. A failure ends the test.
type Authority struct {
	t         testing.TB
	authority *pki.Authority
}

// NewAuthority creates the CA of a new test cluster.
func NewAuthority(t testing.TB) *Authority {
	t.Helper()
	authority, err := pki.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	return &Authority{t, authority}
}

// IssueNode returns credentials for the ledger node "ledger-ID".
func (a *Authority) IssueNode(node region.NodeID) *pki.Credentials {
	return a.issueCredentials(pki.NewLedgerIdentity(fmt.Sprintf("ledger-%d", node), node))
}

// IssueMachine returns credentials for the agent of the machine "mID".
func (a *Authority) IssueMachine(machine region.MachineID) *pki.Credentials {
	return a.issueCredentials(pki.NewAgentIdentity(fmt.Sprintf("m%d", machine), machine))
}

// IssueOperator returns credentials for an operator.
func (a *Authority) IssueOperator() *pki.Credentials {
	return a.issueCredentials(pki.NewOperatorIdentity("operator"))
}

func (a *Authority) issueCredentials(identity pki.Identity) *pki.Credentials {
	credentials, err := a.authority.IssueCredentials(identity)
	if err != nil {
		a.t.Fatal(err)
	}
	return credentials
}
