package supervisor

import (
	"bytes"
	"encoding/binary"
	"iter"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/probe"
)

// These are from linux/inet_diag.h.
const (
	internetHeaderBytes      = 72
	internetAddressOffset    = 8
	internetInodeOffset      = 68
	internetCgroupAttribute  = 21 // from Linux 5.8
	internetWildcardCookie   = ^uint64(0)
	maxSingleDiagnosisLength = 1 << 10
)

// querySockets sends one request of sock_diag(7), and passes each socket of the reply to visit.
func querySockets(isDump bool, body any, visit func(message []byte)) error {
	connection, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return err
	}
	defer unix.Close(connection)
	header, replyBytes := unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + binary.Size(body)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}, maxSingleDiagnosisLength
	if isDump {
		header.Flags, replyBytes = header.Flags|unix.NLM_F_DUMP, maxNetlinkReplyBytes
	}
	var request bytes.Buffer
	_, _ = binary.Write(&request, binary.NativeEndian, header), binary.Write(&request, binary.NativeEndian, body) // plain data
	if _, err := unix.Write(connection, request.Bytes()); err != nil {
		return err
	}
	for reply := make([]byte, replyBytes); ; {
		length, err := unix.Read(connection, reply)
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(reply[:length])
		if err != nil {
			return err
		}
		for _, message := range messages {
			switch message.Header.Type {
			case unix.NLMSG_DONE:
				return nil
			case unix.NLMSG_ERROR:
				return unix.Errno(-int32(binary.NativeEndian.Uint32(message.Data)))
			}
			visit(message.Data)
		}
		if !isDump {
			return nil
		}
	}
}

// listAttributes yields the type and the value of each netlink attribute.
func listAttributes(attributes []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for rest := attributes; len(rest) > 0; {
			length := int(binary.NativeEndian.Uint16(rest))
			if !yield(binary.NativeEndian.Uint16(rest[2:]), rest[unix.SizeofNlAttr:length]) {
				return
			}
			rest = rest[min((length+unix.NLA_ALIGNTO-1)&^(unix.NLA_ALIGNTO-1), len(rest)):]
		}
	}
}

// clientEndpoints names the socket of a client by its two ends.
type clientEndpoints struct {
	isUDP          bool
	client, server netip.AddrPort
}

// hasLocalAddress reports whether a socket that is bound to address can be the client's.
func (e clientEndpoints) hasLocalAddress(address []byte) bool {
	bound, _ := netip.AddrFromSlice(address)
	return bound.Unmap() == e.client.Addr() || e.isUDP && bound.IsUnspecified()
}

// internetRequest is struct inet_diag_req_v2.
type internetRequest struct {
	Family, Protocol                  uint8
	_                                 uint16
	States                            uint32
	SourcePort, DestinationPort       [2]byte
	SourceAddress, DestinationAddress [16]byte
	Interface                         uint32
	Cookie                            uint64
}

func buildInternetRequest(isUDP bool, source, destination netip.AddrPort) internetRequest {
	request := internetRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(1 << unix.BPF_TCP_TIME_WAIT), Cookie: internetWildcardCookie}
	if isUDP {
		request.Protocol = unix.IPPROTO_UDP
	}
	if source.Addr().Is4() || destination.Addr().Is4() {
		request.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request.SourcePort[:], source.Port())
	binary.BigEndian.PutUint16(request.DestinationPort[:], destination.Port())
	copy(request.SourceAddress[:], source.Addr().AsSlice())
	copy(request.DestinationAddress[:], destination.Addr().AsSlice())
	return request
}

// internetSocket has an inode of 0 if no process is known to have the socket.
type internetSocket struct {
	inode    probe.SocketInode
	cgroupID uint64
	address  []byte
}

// listInternetSockets omits TCP listeners. An error leaves the sockets unknown.
func listInternetSockets(isDump bool, request internetRequest) (sockets []internetSocket) {
	_ = querySockets(isDump, request, func(message []byte) {
		family, state := message[0], message[1]
		socket := internetSocket{inode: probe.SocketInode(binary.NativeEndian.Uint32(message[internetInodeOffset:])), address: bytes.Clone(message[internetAddressOffset:][:net.IPv6len])}
		if family == unix.AF_INET {
			socket.address = socket.address[:net.IPv4len]
		}
		for kind, value := range listAttributes(message[internetHeaderBytes:]) {
			if kind == internetCgroupAttribute {
				socket.cgroupID = binary.NativeEndian.Uint64(value)
			}
		}
		if state != unix.BPF_TCP_LISTEN {
			sockets = append(sockets, socket)
		}
	})
	return sockets
}

// listPortSockets returns the sockets with a local port. The kernel visits all of that protocol.
func listPortSockets(isUDP bool, port uint16) (sockets []internetSocket) {
	for _, address := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		sockets = append(sockets, listInternetSockets(true, buildInternetRequest(isUDP, netip.AddrPortFrom(address, port), netip.AddrPort{}))...)
	}
	return sockets
}

// diagnoseClient finds the socket in the agent's network namespace, normally by one hash lookup. If the client has sent to another
// endpoint than the server knows, as after a redirection of port 53 or to a wildcard address, it takes the only socket with the client's port.
func diagnoseClient(endpoints clientEndpoints) internetSocket {
	source, destination := endpoints.client, endpoints.server
	if endpoints.isUDP { // udp_diag takes the ends of a datagram that the socket would receive
		source, destination = destination, source
	}
	sockets := listInternetSockets(false, buildInternetRequest(endpoints.isUDP, source, destination))
	if len(sockets) == 0 {
		sockets = listPortSockets(endpoints.isUDP, endpoints.client.Port())
	}
	if sockets = slices.DeleteFunc(sockets, func(socket internetSocket) bool { return !endpoints.hasLocalAddress(socket.address) }); len(sockets) != 1 {
		return internetSocket{}
	}
	return sockets[0]
}
