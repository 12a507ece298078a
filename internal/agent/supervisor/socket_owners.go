package supervisor

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"strings"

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
	request := struct {
		Family              [4]byte
		States, Inode, Show uint32
		Cookie              uint64
	}{Family: [4]byte{unix.AF_UNIX}, States: ^uint32(0), Show: diagnosisShowName | diagnosisShowUserID}
	err := querySockets(true, request, func(message []byte) {
		if socket := decodeNamedSocket(message); strings.HasPrefix(socket.name, prefix) {
			sockets = append(sockets, socket)
		}
	})
	return sockets, err
}

func decodeNamedSocket(message []byte) namedSocket {
	socket := namedSocket{kind: message[1]}
	for kind, value := range listAttributes(message[diagnosisHeaderBytes:]) {
		switch kind {
		case diagnosisNameAttribute:
			if name, isAbstract := bytes.CutPrefix(value, []byte{0}); isAbstract {
				socket.name = "@" + string(name)
			}
		case diagnosisUserAttribute:
			socket.userID = binary.NativeEndian.Uint32(value)
		}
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
