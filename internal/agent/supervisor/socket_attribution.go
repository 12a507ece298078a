package supervisor

import (
	"cmp"
	"fmt"
	"iter"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/podprobe"
	"lumen.example/lumen.git/internal/network/transport"
)

const dnsPort = 53

// SocketOwnerFinder is a Runner that can tell which instance a client of discovery belongs to.
type SocketOwnerFinder interface {
	// FindSocketOwner is an attribution.FindOwnerFunc.
	FindSocketOwner(client, server net.Addr, suspects []region.Grant) (owner region.Grant, candidates []region.Grant)
}

var _ SocketOwnerFinder = (*Supervisor)(nil)

// FindSocketOwner implements SocketOwnerFinder. It examines no process that belongs to no instance.
func (s *Supervisor) FindSocketOwner(client, server net.Addr, suspects []region.Grant) (owner region.Grant, candidates []region.Grant) {
	_, isUDP := client.(*net.UDPAddr)
	endpoints := clientEndpoints{isUDP: isUDP, client: convertAddress(client), server: convertAddress(server)}
	records, hasCgroup := s.listOpenRecords(suspects), true
	if address := endpoints.client.Addr(); address.IsLoopback() || transport.MayHaveAddress(address) {
		socket := diagnoseClient(endpoints)
		if socket.inode == 0 {
			return region.Grant{}, suspects
		}
		// A unit or a pod that serves DNS is a forwarder, even if it is an instance.
		isSameCgroup := func(listener internetSocket) bool { return listener.cgroupID == socket.cgroupID }
		if socket.cgroupID != 0 && socket.cgroupID != getOwnCgroupID() && slices.ContainsFunc(listPortSockets(true, dnsPort), isSameCgroup) {
			return region.Grant{}, nil
		}
		getPath := sync.OnceValue(func() string { return findCgroupPath(socket.cgroupID) })
		// A task may be in the cgroup of its supervisor.
		isTask := func(r record) bool { return r.Caller.ID != "" && r.PID != 0 }
		if owner = s.findCgroupOwner(records, getPath); owner == (region.Grant{}) || slices.ContainsFunc(records, isTask) {
			owner = cmp.Or(s.findHolder(records, socket.inode, suspects), owner)
		}
		hasCgroup = owner != region.Grant{} || getPath() != ""
	} else if callers := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r.Caller.Address != address }); len(callers) > 0 {
		if r := callers[0]; len(callers) == 1 && !s.mayServeDNS(r) {
			return r.getGrant(), nil
		}
		return region.Grant{}, slices.DeleteFunc(column.Map(callers, record.getGrant), func(grant region.Grant) bool { return !slices.Contains(suspects, grant) })
	} else {
		owner = s.findNamespaceOwner(records, endpoints, suspects)
	}
	for _, r := range records {
		if owner == (region.Grant{}) && slices.Contains(suspects, r.getGrant()) && s.getAttempt(r).mayHideSockets(r, hasCgroup) {
			candidates = append(candidates, r.getGrant())
		}
	}
	return owner, candidates
}

// mayServeDNS reports whether a caller with its own address declares dnsPort.
func (s *Supervisor) mayServeDNS(r record) bool {
	return cmp.Or(r.Caller.Port, s.getAttempt(r).spec.Port) == dnsPort || podprobe.HasContainerPort(r.Caller.Probes, dnsPort)
}

// getAttempt returns that of a saved record, or its successor.
func (s *Supervisor) getAttempt(r record) *attempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.attempts[r.Instance], &attempt{})
}

// mayHideSockets reports whether the grant of r may have a process that is neither in its tree nor in a known cgroup.
func (a *attempt) mayHideSockets(r record, hasCgroup bool) bool {
	if !a.spec.Type.HasOtherSupervisor() || a.gated.isTracked {
		return dockerCallPattern.MatchString(strings.Join(a.spec.Command, " "))
	}
	return !hasCgroup || r.Caller.Cgroup == "" && len(a.listNamedUnits()) == 0
}

func convertAddress(address net.Addr) netip.AddrPort {
	endpoint := address.(interface{ AddrPort() netip.AddrPort }).AddrPort()
	return netip.AddrPortFrom(endpoint.Addr().Unmap().WithZone(""), endpoint.Port())
}

// listOpenRecords puts those of suspects first. Unlike the attempts' own records, the saved ones can be read by any goroutine.
func (s *Supervisor) listOpenRecords(suspects []region.Grant) []record {
	var first, others []record
	for _, state := range s.stateFiles.getLatest() {
		if r := state.record; slices.Contains(suspects, r.getGrant()) && r.Phase.IsOpen() {
			first = append(first, r)
		} else if r.Phase.IsOpen() {
			others = append(others, r)
		}
	}
	slices.SortFunc(first, func(a, b record) int { return cmp.Compare(b.StartedAt, a.StartedAt) }) // most lookups follow a launch
	return append(first, others...)
}

// listInstanceProcesses yields the main processes of records with their descendants, and then the orphans and probes, which are children of the agent.
func (s *Supervisor) listInstanceProcesses(records []record) iter.Seq2[int, region.Grant] {
	return func(yield func(int, region.Grant) bool) {
		isVisited := map[int]bool{}
		var visitTree func(pid int, grant region.Grant) bool
		visitTree = func(pid int, grant region.Grant) bool {
			if isVisited[pid] {
				return true
			}
			isVisited[pid] = true
			if !yield(pid, grant) {
				return false
			}
			descendants, _ := listChildren(pid) // an exited process has none
			return !slices.ContainsFunc(descendants, func(child int) bool { return !visitTree(child, grant) })
		}
		for _, r := range records {
			if r.PID != 0 && !(Process{r.PID, r.StartTicks}).hasExited() && !visitTree(r.PID, r.getGrant()) {
				return
			}
		}
		ownChildren, _ := listChildren(os.Getpid()) // their sockets then have no owner
		for _, pid := range slices.DeleteFunc(ownChildren, func(pid int) bool { return isVisited[pid] }) {
			if grant := s.readMarkedGrant(pid); grant != (region.Grant{}) && !visitTree(pid, grant) {
				return
			}
		}
	}
}

func (s *Supervisor) readMarkedGrant(pid int) region.Grant {
	if m, _ := readMarker(pid); m.identity == s.identity && m.boot == s.boot { // an exited process has no marker
		return m.grant
	}
	return region.Grant{}
}

// findHolder prefers the marker of the process, because an instance may descend from a supervisor that is one too.
// A process that serves DNS asks for others, so it is no owner unless it is starting itself.
func (s *Supervisor) findHolder(records []record, inode probe.SocketInode, suspects []region.Grant) region.Grant {
	for pid, grant := range s.listInstanceProcesses(records) {
		if !probe.HoldsSocket(pid, []probe.SocketInode{inode}) {
			continue
		}
		isHeld := func(listener internetSocket) bool { return probe.HoldsSocket(pid, []probe.SocketInode{listener.inode}) }
		if grant = cmp.Or(s.readMarkedGrant(pid), grant); slices.Contains(suspects, grant) || !slices.ContainsFunc(listPortSockets(true, dnsPort), isHeld) {
			return grant
		}
		break
	}
	return region.Grant{}
}

// findNamespaceOwner finds a client in another network namespace, such as that of a container which an instance has started.
func (s *Supervisor) findNamespaceOwner(records []record, endpoints clientEndpoints, suspects []region.Grant) region.Grant {
	ownNamespace, _ := os.Readlink("/proc/self/ns/net") // without it, one more table is read
	isVisited := map[string]bool{ownNamespace: true}
	for pid := range s.listInstanceProcesses(records) {
		if namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", pid)); err == nil && !isVisited[namespace] {
			isVisited[namespace] = true
			if inode := findNamespaceSocket(pid, endpoints); inode != 0 {
				return s.findHolder(records, inode, suspects)
			}
		}
	}
	return region.Grant{}
}

// findNamespaceSocket returns the inode of the client's socket in the network namespace of pid, or 0.
func findNamespaceSocket(pid int, endpoints clientEndpoints) probe.SocketInode {
	files, err := procfs.NewFS(fmt.Sprint("/proc/", pid))
	if err != nil {
		return 0
	}
	// The process may have exited, and the kernel may lack IPv6.
	var sockets procfs.NetTCP
	if endpoints.isUDP {
		ipv4Sockets, _ := files.NetUDP()
		ipv6Sockets, _ := files.NetUDP6()
		sockets = procfs.NetTCP(slices.Concat(ipv4Sockets, ipv6Sockets))
	} else {
		ipv4Sockets, _ := files.NetTCP()
		ipv6Sockets, _ := files.NetTCP6()
		sockets = slices.Concat(ipv4Sockets, ipv6Sockets)
	}
	for _, socket := range sockets {
		if socket.LocalPort == uint64(endpoints.client.Port()) && endpoints.hasLocalAddress(socket.LocalAddr) {
			return probe.SocketInode(socket.Inode)
		}
	}
	return 0
}
