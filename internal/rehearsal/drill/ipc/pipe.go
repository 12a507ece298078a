// Package ipc is what the processes of one drill share: a pipe that carries their messages to the
// drill, and a table in shared memory. All of them run one executable and the files end with the
// drill, so both hold native structures without a version.
//
// The package must not import os, time, fmt or strings: see package fake.
package ipc

import (
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"lumen.example/lumen.git/internal/base/region"
)

// The entries of a drill's runtime directory.
const (
	PipeFile  = "/messages"
	TableFile = "/table"
)

// Nanoseconds is a duration, or a reading of CLOCK_BOOTTIME.
type Nanoseconds int64

// Never is a duration that does not end, and a time that does not come.
const Never Nanoseconds = 1<<63 - 1

// Millisecond is 1,000,000 Nanoseconds.
const Millisecond Nanoseconds = 1e6

// ReadClock is clock.Now without that package's imports.
func ReadClock() Nanoseconds {
	const clockBoottime = 7
	var reading syscall.Timespec
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockBoottime, uintptr(unsafe.Pointer(&reading)), 0)
	return Nanoseconds(reading.Nano())
}

// Kind says which fields of a Header are set.
type Kind uint8

// The kinds of message.
const (
	// KindEvent has a history.Event as its payload.
	KindEvent Kind = iota
	// KindPhase says that an attempt has reached State. PID is set by a fake.
	KindPhase
	// KindReportedExit says that an agent holds the fake of State to have exited.
	KindReportedExit
	// KindLookup is a lookup of Service by the fake of State, sent at SendTime. The payload is the
	// body of the answer, or empty if there was none.
	KindLookup
	// KindHang and KindResume say that the drill has frozen or resumed the attempt of State.
	KindHang
	KindResume
	// KindBarrier lets the drill wait until it has read all earlier messages.
	KindBarrier
	// KindTick lets the models of the scenario advance to its time.
	KindTick
	// KindWakeUp only ends a blocked read.
	KindWakeUp
)

// Header precedes the payload of each message.
type Header struct {
	Time, SendTime Nanoseconds
	State          region.InstanceState
	Service        region.ServiceID
	PID            int32
	PayloadBytes   uint16
	Kind           Kind
}

const atomicWriteBytes = 4096

// MaxPayloadBytes keeps a message within PIPE_BUF. The kernel then writes all of it or none, even
// if the writer is killed, and never interleaves it with another.
const MaxPayloadBytes = atomicWriteBytes - int(unsafe.Sizeof(Header{}))

// GetBytes returns the memory of h.
func (h *Header) GetBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(h)), unsafe.Sizeof(*h))
}

// Pipe is a write end of the drill's pipe. It is safe for concurrent use.
type Pipe struct {
	descriptor int
	buffer     *messageBuffer
}

type messageBuffer struct {
	mutex         sync.Mutex
	messages      []byte
	hasMessages   atomic.Bool
	scheduleFlush func()
}

// WithBuffer returns a pipe whose Send may return before the kernel holds the message. To keep the
// pipe's order causal, call Flush before any effect that another process can see. Send calls
// scheduleFlush when the buffer gets its first message.
func (p Pipe) WithBuffer(scheduleFlush func()) Pipe {
	return Pipe{p.descriptor, &messageBuffer{scheduleFlush: scheduleFlush}}
}

// Flush returns once the kernel holds every message that was sent before the call.
func (p Pipe) Flush() {
	if p.buffer != nil && p.buffer.hasMessages.Load() {
		p.buffer.mutex.Lock()
		defer p.buffer.mutex.Unlock()
		p.writeBuffer()
	}
}

func (p Pipe) writeBuffer() {
	if len(p.buffer.messages) > 0 {
		// After an ordinary system call the goroutine could queue behind thousands, holding the lock.
		p.writeMessages(p.buffer.messages, true)
		p.buffer.messages = p.buffer.messages[:0]
		p.buffer.hasMessages.Store(false)
	}
}

// OpenPipe fails with ENXIO or ENOENT if the drill has ended.
func OpenPipe(runtimeDirectory string) (Pipe, error) {
	descriptor, err := syscall.Open(runtimeDirectory+PipeFile, syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if err != nil {
		return Pipe{}, err
	}
	return Pipe{descriptor: descriptor}, syscall.SetNonblock(descriptor, false)
}

// Send returns once the kernel holds the message, which then outlives the sender. It sets Time and
// PayloadBytes. A message to a drill that has ended is discarded.
func (p Pipe) Send(header Header, payload []byte) {
	if len(payload) > MaxPayloadBytes {
		panic("ipc: the payload of a message exceeds MaxPayloadBytes")
	}
	header.Time, header.PayloadBytes = ReadClock(), uint16(len(payload))
	if p.buffer == nil {
		p.writeMessages(append(header.GetBytes(), payload...), false)
		return
	}
	p.buffer.mutex.Lock()
	defer p.buffer.mutex.Unlock()
	if len(p.buffer.messages)+len(payload) > MaxPayloadBytes {
		p.writeBuffer()
	}
	if len(p.buffer.messages) == 0 {
		p.buffer.hasMessages.Store(true)
		p.buffer.scheduleFlush()
	}
	p.buffer.messages = append(append(p.buffer.messages, header.GetBytes()...), payload...)
}

func (p Pipe) writeMessages(messages []byte, isRaw bool) {
	for errno := syscall.EINTR; errno == syscall.EINTR; {
		if isRaw {
			_, _, errno = syscall.RawSyscall(syscall.SYS_WRITE, uintptr(p.descriptor), uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)))
		} else {
			_, _, errno = syscall.Syscall(syscall.SYS_WRITE, uintptr(p.descriptor), uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)))
		}
	}
}

// SleepUntil blocks its thread until deadline. It returns false as soon as the drill has ended.
func (p Pipe) SleepUntil(deadline Nanoseconds) bool {
	// With no event requested, poll reports only POLLERR: the pipe has lost its reader.
	request := struct {
		descriptor       int32
		events, received int16
	}{descriptor: int32(p.descriptor)}
	for now := ReadClock(); now < deadline && request.received == 0; now = ReadClock() {
		timeout := syscall.NsecToTimespec(int64(deadline - now))
		_, _, _ = syscall.Syscall6(syscall.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	}
	return request.received == 0
}

// Close must follow every other call.
func (p Pipe) Close() error { return syscall.Close(p.descriptor) }
