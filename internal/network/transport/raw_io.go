package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawIOConnection reads and writes its nonblocking socket without telling the Go scheduler. An ordinary system
// call wakes the runtime's monitor thread, which costs more than a small message (journal/launch-latency.md).
type rawIOConnection struct {
	net.Conn
	socket      syscall.RawConn
	read, write socketCall
}

// socketCall holds the arguments and results of try, so that a call allocates nothing.
type socketCall struct {
	mutex     sync.Mutex
	try       func(descriptor uintptr) (isDone bool)
	buffer    []byte
	byteCount uintptr
	errno     unix.Errno
}

// EnableRawIO makes the small reads and writes of a *net.TCPConn cheaper. It returns any other connection unchanged.
func EnableRawIO(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	c := &rawIOConnection{Conn: connection}
	c.socket, _ = tcp.SyscallConn() // fails only for nil
	c.read.bindSystemCall(unix.SYS_RECVFROM)
	c.write.bindSystemCall(unix.SYS_SENDTO)
	return c
}

// NetConn returns the wrapped connection.
func (c *rawIOConnection) NetConn() net.Conn { return c.Conn }

func (c *socketCall) bindSystemCall(number uintptr) {
	c.try = func(descriptor uintptr) bool {
		c.byteCount, _, c.errno = unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&c.buffer[0])), uintptr(len(c.buffer)), unix.MSG_NOSIGNAL, 0, 0)
		return c.errno != unix.EAGAIN
	}
}

// transferBytes repeats the system call whenever poll finds the socket ready, until it does not need to wait.
func (c *socketCall) transferBytes(name string, poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	c.buffer = buffer
	err := poll(c.try)
	c.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, os.NewSyscallError(name, c.errno)
	case c.byteCount == 0:
		return 0, io.EOF
	default:
		return int(c.byteCount), nil
	}
}

func (c *rawIOConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.read.mutex.Lock()
	defer c.read.mutex.Unlock()
	return c.read.transferBytes("read", c.socket.Read, buffer)
}

func (c *rawIOConnection) Write(data []byte) (writtenCount int, err error) {
	c.write.mutex.Lock()
	defer c.write.mutex.Unlock()
	for err == nil && writtenCount < len(data) {
		var byteCount int
		byteCount, err = c.write.transferBytes("write", c.socket.Write, data[writtenCount:])
		writtenCount += byteCount
	}
	return writtenCount, err
}
