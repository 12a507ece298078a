package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Invariant: one listener makes at most one of the instances ready that declare its port as their own.

// listenerOwners describes the processes that hold the listeners of one endpoint.
type listenerOwners struct {
	pids     []int
	cgroups  []string
	isMarked map[region.InstanceID]bool // a process with the instance's marker is among them
}

// A portUser is an instance that declares a port.
type portUser struct {
	Spec
	id     region.InstanceID
	caller CallerRecord
	units  []string
	// isProbed means that it is being probed at the endpoint, as at its own port.
	isProbed bool
}

func (s *Spec) isProbedAtOwnPort() bool { return cmp.Or(s.Probe.Port, s.Port) == s.Port }

func (s *Supervisor) findListenerOwners(listeners []probe.SocketInode) (listenerOwners, error) {
	owners := listenerOwners{isMarked: map[region.InstanceID]bool{}}
	owners.cgroups = listCgroups(func(pid int) bool {
		isOwner := probe.HoldsSocket(pid, listeners)
		if isOwner {
			owners.pids = append(owners.pids, pid)
		}
		return isOwner
	})
	marked, err := scanMarkers()
	for m, pids := range marked {
		if m == s.buildMarker(m.grant) && owners.includeAny(pids) {
			owners.isMarked[m.grant.Instance] = true
		}
	}
	return owners, err
}

func (o listenerOwners) includeAny(pids []int) bool {
	return slices.ContainsFunc(pids, func(pid int) bool { return slices.Contains(o.pids, pid) })
}

// includeProcessOf takes no unit into account, since a probe may go through that of a proxy.
func (o listenerOwners) includeProcessOf(user portUser) bool {
	caller := user.caller
	return o.isMarked[user.id] || caller.Cgroup != "" && o.includeAny(caller.Cgroup.listProcesses()) ||
		caller.Process.PID != 0 && o.includeAny(appendDescendants([]int{caller.Process.PID})) || slices.Contains(o.pids, caller.Parent.PID)
}

func (o listenerOwners) includeUnitOf(user portUser) bool {
	return slices.ContainsFunc(o.cgroups, func(path string) bool {
		if len(user.units) == 0 {
			return user.isUnitCgroup(path)
		}
		return slices.ContainsFunc(strings.Split(path, "/"), func(element string) bool { return slices.Contains(user.units, element) })
	})
}

// listPortUsers takes the mutex.
func (s *Supervisor) listPortUsers(specs map[region.InstanceID]Spec, endpoint netip.AddrPort) (users []portUser) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, spec := range specs {
		user, a := portUser{Spec: spec, id: id}, s.attempts[id]
		if o := s.observations[id]; o != nil && !o.attempt.gated.isShadowed {
			a = o.attempt
		}
		if a != nil && !a.isRestoredClosed && !hasFired(a.finished) {
			user.caller = a.gated.latest
			user.isProbed = spec.Probe.UsesPort() && spec.isProbedAtOwnPort() && s.getCallerEndpoint(user.caller, spec.Port) == endpoint &&
				(user.caller.ID != "" || !spec.Probe.IsFromPod)
		}
		user.units = s.newAttempt(record{Instance: id, Caller: user.caller}).listNamedUnits()
		users = append(users, user)
	}
	return users
}

// checkSharedPort follows a successful probe of an instance whose port another one declares too.
func (g *portGuard) checkSharedPort(ctx context.Context, a *attempt) error {
	s, endpoint := a.supervisor, a.getProbeEndpoint()
	sharers := a.listPortSharers(endpoint.Port())
	if !a.spec.Probe.UsesPort() || len(sharers) == 0 || endpoint.Addr() != s.config.Address {
		return nil
	}
	listeners, sharingCount := probe.ListSharedListeners(ctx, endpoint)
	if !slices.Equal(listeners, g.sharedListeners) {
		owners, err := s.findListenerOwners(listeners)
		if err != nil {
			return err
		}
		g.sharedListeners, g.sharedOwners = listeners, owners
	}
	own := portUser{Spec: a.spec, id: a.grant.Instance, caller: a.record.Caller, units: a.listNamedUnits()}
	if other := g.sharedOwners.findOtherOwner(own, s.listPortUsers(sharers, endpoint), sharingCount); other != nil {
		return fmt.Errorf("nothing shows that it listens on %s, which %s/%d declares too; give one of them another port", endpoint, other.ServiceName, other.Index)
	}
	return nil
}

// findOtherOwner returns one of others that may listen in place of own, or nil. sharingCount is as in probe.ListSharedListeners.
func (o listenerOwners) findOtherOwner(own portUser, others []portUser, sharingCount int) *portUser {
	if o.includeProcessOf(own) || o.includeUnitOf(own) {
		return nil
	}
	var candidates []portUser
	for _, other := range others {
		// The processes of an external instance have no marker. A gated one may have its own address.
		if o.includeProcessOf(other) || own.isProbedAtOwnPort() && o.includeUnitOf(other) || other.Type == manifest.TypeExternal && !own.isExternal() {
			return &other
		}
		if other.isProbed && other.isExternal() && other.caller.Cgroup == "" && own.isProbedAtOwnPort() {
			candidates = append(candidates, other)
		}
	}
	if len(candidates) > 0 && sharingCount <= len(candidates) {
		return &candidates[0]
	}
	return nil
}
