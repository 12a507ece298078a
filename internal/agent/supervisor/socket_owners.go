package supervisor

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// An abstract socket has no permissions, so any user can bind one of the agent's names first.
// The agent then uses that name with a random suffix.

// These are from linux/unix_diag.h.
const (
	diagnosisShowName      = 0x01
	diagnosisShowUserID    = 0x40
	diagnosisNameAttribute = 0
	diagnosisUserAttribute = 7
	diagnosisRequestBytes  = 24
	diagnosisHeaderBytes   = 16
	maxNetlinkReplyBytes   = 32 << 10
)

type namedSocket struct {
	name   string
	kind   byte // such as SOCK_DGRAM
	userID uint32
}

// listNamedSockets returns the abstract sockets of the network namespace whose names have a prefix.
func listNamedSockets(prefix string) (sockets []namedSocket, _ error) {
	connection, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(connection)
	var request bytes.Buffer
	_ = binary.Write(&request, binary.NativeEndian, struct { // plain data
		Header              unix.NlMsghdr
		Family              [4]byte
		States, Inode, Show uint32
		Cookie              uint64
	}{
		Header: unix.NlMsghdr{Len: unix.SizeofNlMsghdr + diagnosisRequestBytes, Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP},
		Family: [4]byte{unix.AF_UNIX}, States: ^uint32(0), Show: diagnosisShowName | diagnosisShowUserID,
	})
	if _, err := unix.Write(connection, request.Bytes()); err != nil {
		return nil, err
	}
	for reply := make([]byte, maxNetlinkReplyBytes); ; {
		length, err := unix.Read(connection, reply)
		if err != nil {
			return nil, err
		}
		messages, err := syscall.ParseNetlinkMessage(reply[:length])
		if err != nil {
			return nil, err
		}
		for _, message := range messages {
			switch message.Header.Type {
			case unix.NLMSG_DONE:
				return sockets, nil
			case unix.NLMSG_ERROR:
				return nil, errors.New("the kernel has no unix_diag")
			}
			if socket := decodeNamedSocket(message.Data); strings.HasPrefix(socket.name, prefix) {
				sockets = append(sockets, socket)
			}
		}
	}
}

func decodeNamedSocket(message []byte) namedSocket {
	socket := namedSocket{kind: message[1]}
	for attributes := message[diagnosisHeaderBytes:]; len(attributes) > 0; {
		length := int(binary.NativeEndian.Uint16(attributes))
		switch value := attributes[unix.SizeofNlAttr:length]; binary.NativeEndian.Uint16(attributes[2:]) {
		case diagnosisNameAttribute:
			if name, isAbstract := bytes.CutPrefix(value, []byte{0}); isAbstract {
				socket.name = "@" + string(name)
			}
		case diagnosisUserAttribute:
			socket.userID = binary.NativeEndian.Uint32(value)
		}
		attributes = attributes[min((length+unix.NLA_ALIGNTO-1)&^(unix.NLA_ALIGNTO-1), len(attributes)):]
	}
	return socket
}

// isOccupiedByOtherUser is false if the owner of the socket with that name and kind is privileged or unknown.
func isOccupiedByOtherUser(name string, kind byte) (isOccupied bool) {
	sockets, _ := listNamedSockets(name)
	for _, socket := range sockets {
		if socket.name == name && socket.kind == kind {
			if isPrivilegedUser(socket.userID) {
				return false
			}
			isOccupied = true
		}
	}
	return isOccupied
}

func addRandomSuffix(name string) string { return name + "/" + rand.Text() }

// findOwnSocket returns name, with the suffix that a socket of this user has.
func findOwnSocket(name string) string {
	sockets, _ := listNamedSockets(name + "/") // without them, the caller replaces the socket
	for _, socket := range sockets {
		if isPrivilegedUser(socket.userID) {
			return socket.name
		}
	}
	return name
}
