package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/manifest"
)

// foreignListeners holds the sockets that listened on an instance's port before its launch. They would
// answer its probes, while the instance itself fails to bind. Unused elements are 0. A server with more
// sockets than these closes them together.
type foreignListeners [8]probe.SocketInode

func (a *attempt) getEndpoint() netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(a.record.Caller.Address, a.supervisor.config.Address), cmp.Or(a.record.Caller.Port, a.spec.Port))
}

// findForeignListeners must run before the launch. It exempts an external instance, whose supervisor may
// hold its socket, and a port that a sibling declares too, as servers with SO_REUSEPORT do.
func (a *attempt) findForeignListeners(ctx context.Context) (found foreignListeners) {
	if a.spec.Port == 0 || a.spec.Type != manifest.TypeDaemon || !a.hasRepeatedProbe() {
		return found
	}
	for id, other := range a.supervisor.getSpecs() {
		if id != a.grant.Instance && other.Port == a.spec.Port {
			return found
		}
	}
	copy(found[:], probe.ListListeners(ctx, a.getEndpoint()))
	return found
}

// portGuard fails the probes of one attempt until its foreignListeners have closed.
type portGuard struct {
	listeners foreignListeners
	failure   error // names the owner, which is costly to find
}

func (g *portGuard) checkPort(ctx context.Context, endpoint netip.AddrPort) error {
	if g.listeners == (foreignListeners{}) {
		return nil
	}
	present := probe.ListListeners(ctx, endpoint)
	index := slices.IndexFunc(present, func(inode probe.SocketInode) bool { return slices.Contains(g.listeners[:], inode) })
	if index < 0 {
		*g = portGuard{}
	} else if g.failure == nil {
		g.failure = fmt.Errorf("%s has listened on %s since before the launch; end it, or change the port", probe.DescribeOwner(present[index]), endpoint)
	}
	return g.failure
}
