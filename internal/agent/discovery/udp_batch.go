package discovery

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// udpBatchSize is the largest number of packets in one system call.
const udpBatchSize = 16

// udpMessage is the kernel's struct mmsghdr. golang.org/x/net/ipv4 has the same calls, but allocates
// for each packet, holds its buffers while it waits, and admits one reader and one writer at a time.
type udpMessage struct {
	header unix.Msghdr
	length uint32
}

// udpEnvelope is what a udpMessage points to: the peer, of either address family, and the buffer.
type udpEnvelope struct {
	peer   unix.RawSockaddrInet6
	vector unix.Iovec
}

// buildMessage returns a message that receives into buffer, or sends it to the peer.
func (e *udpEnvelope) buildMessage(buffer []byte) udpMessage {
	e.vector.Base = unsafe.SliceData(buffer)
	e.vector.SetLen(len(buffer))
	return udpMessage{header: unix.Msghdr{Name: (*byte)(unsafe.Pointer(&e.peer)), Namelen: unix.SizeofSockaddrInet6, Iov: &e.vector, Iovlen: 1}}
}

// transferItems calls recvmmsg or sendmmsg with messages, or recvfrom or sendto with bytes, and
// returns the number transferred. The call never blocks, so it bypasses the scheduler, which would
// hand the processor to another thread after 20 µs.
func transferItems[T udpMessage | byte](systemCall, descriptor uintptr, items []T) int {
	count, _, errno := unix.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(&items[0])), uintptr(len(items)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// awaitMessages waits for the first packet on a blocking socket, and returns the number received.
func awaitMessages(descriptor uintptr, messages []udpMessage) int {
	count, _, errno := unix.Syscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), unix.MSG_WAITFORONE, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// sendMessages drops a packet that cannot be sent, as the network may.
func sendMessages(descriptor uintptr, messages []udpMessage) {
	for len(messages) > 0 {
		messages = messages[max(transferItems(unix.SYS_SENDMMSG, descriptor, messages), 1):]
	}
}
