package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// foreignListeners holds the sockets that listened on an instance's ports before its launch. They would
// answer its probes, while the instance itself fails to bind. Unused elements are 0. A server with more
// sockets than these closes them together.
type foreignListeners [8]probe.SocketInode

func (s *Supervisor) getCallerEndpoint(caller CallerRecord, declaredPort uint16) netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(caller.Address, s.config.Address), cmp.Or(caller.Port, declaredPort))
}

func (a *attempt) getEndpoint() netip.AddrPort {
	return a.supervisor.getCallerEndpoint(a.record.Caller, a.spec.Port)
}

func (a *attempt) getProbeEndpoint() netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(a.spec.Probe.Address, a.getEndpoint().Addr()), cmp.Or(a.spec.Probe.Port, a.getEndpoint().Port()))
}

// listEndpoints returns the instance's endpoint and that of its probe, as far as they have a port.
func (a *attempt) listEndpoints() []netip.AddrPort {
	endpoints := slices.Compact([]netip.AddrPort{a.getProbeEndpoint(), a.getEndpoint()})
	return slices.DeleteFunc(endpoints, func(endpoint netip.AddrPort) bool { return endpoint.Port() == 0 })
}

// listPortSharers returns the other instances of the machine that declare port and may run.
func (a *attempt) listPortSharers(port uint16) map[region.InstanceID]Spec {
	s, sharers := a.supervisor, map[region.InstanceID]Spec{}
	for _, id := range s.specs.Load().portUsers[port] {
		if spec := s.getSpecs()[id]; id != a.grant.Instance && (!spec.IsRemoved || s.isRunning(id)) {
			sharers[id] = spec
		}
	}
	return sharers
}

func (s *Supervisor) isRunning(id region.InstanceID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.attempts[id] != nil && !hasFired(s.attempts[id].finished)
}

// findForeignListeners must run before the launch. It exempts an external instance, whose supervisor may
// hold its socket, and a port that a sibling declares too, as servers with SO_REUSEPORT do.
func (a *attempt) findForeignListeners(ctx context.Context) (found foreignListeners) {
	var listeners []probe.SocketInode
	for _, endpoint := range a.listEndpoints() {
		if a.spec.Type == manifest.TypeDaemon && len(a.listPortSharers(endpoint.Port())) == 0 {
			inodes := probe.ListListeners(ctx, endpoint)
			listeners = append(listeners, inodes[:min(len(inodes), len(found)/2)]...)
		}
	}
	copy(found[:], listeners)
	return found
}

// portGuard fails the probes that another program's listener may have answered. It caches the owners,
// which are costly to find.
type portGuard struct {
	earlierListeners foreignListeners
	earlierFailure   error
	sharedListeners  []probe.SocketInode // those that sharedOwners describes
	sharedOwners     listenerOwners
	podSockets       map[netip.AddrPort]probe.HeldSocket
	isHostNetwork    bool // valid with podSockets
}

// checkEarlierListeners fails until the foreignListeners have closed.
func (g *portGuard) checkEarlierListeners(ctx context.Context, a *attempt) error {
	if g.earlierListeners == (foreignListeners{}) {
		return nil
	}
	for _, endpoint := range a.listEndpoints() {
		for _, inode := range probe.ListListeners(ctx, endpoint) {
			if !slices.Contains(g.earlierListeners[:], inode) {
				continue
			}
			if g.earlierFailure == nil {
				g.earlierFailure = fmt.Errorf("%s has listened on %s since before the launch; end it, or change the port", probe.DescribeOwner(inode), endpoint)
			}
			return g.earlierFailure
		}
	}
	g.earlierListeners = foreignListeners{}
	return nil
}
