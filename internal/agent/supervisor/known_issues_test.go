package supervisor

import (
	"net/netip"
	"os"
	"testing"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/testsupport"
)

// An agent without root cannot read the descriptors of another user's process, as it cannot those of a hidden one.
// The test is not parallel, because the child of a concurrent fork holds the listener until its execve.
func TestKnownUnitOfAnUnreadableListenerIsNotFound(t *testing.T) {
	listener, port := listenAsPod(t, "db")
	inodes := probe.ListListeners(t.Context(), netip.AddrPortFrom(listener.Address, port))
	if len(listListenerCgroups(inodes)) == 0 {
		t.Skip("the host shows no cgroup of a readable listener")
	}
	hideProcesses(t, os.Getpid())
	testsupport.ExpectKnownIssue(t, len(listListenerCgroups(inodes)) == 0, "a shutdown finds no unit of the listener")
}
