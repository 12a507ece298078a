package discovery

import (
	"bufio"
	"bytes"
	"context"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"
)

const (
	// busyRequestCount is the number of requests after which a connection goes to a poller.
	busyRequestCount = 8
	// A poller returns a connection that was unused for a whole pollerIdleInterval. So it needs no
	// other timeout, and an idle server has no poller.
	pollerIdleInterval = time.Second
	pollBatchSize      = 64

	answerHeader = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nCache-Control: no-store\r\nContent-Length: "
)

// httpPoller answers the lookups of many busy connections on one goroutine, with one set of buffers
// and two system calls each (journal/lookup-speed.md). At anything but one complete lookup that has
// an answer at once, it returns the connection to fasthttp.
type httpPoller struct {
	resolver                 resolver
	workerIndex, workerCount int

	mutex       sync.Mutex
	epoll       int
	connections map[int32]chan remainder // by descriptor; nil while the goroutine does not run
}

// remainder is what a poller has read and not answered, or answered and not written.
type remainder struct{ unanswered, unwritten []byte }

// serveSocket returns when the poller no longer uses descriptor, which must be between two requests.
func (p *httpPoller) serveSocket(ctx context.Context, descriptor int32) remainder {
	returned := make(chan remainder, 1)
	if p.addSocket(ctx, descriptor, returned) != nil {
		return remainder{}
	}
	return <-returned
}

func (p *httpPoller) addSocket(ctx context.Context, descriptor int32, returned chan remainder) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return err
		}
		p.connections = map[int32]chan remainder{}
		go p.pollSockets(ctx, p.epoll)
	}
	if err = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, int(descriptor), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: descriptor}); err == nil {
		p.connections[descriptor] = returned
	}
	return err
}

// returnSocket needs the mutex.
func (p *httpPoller) returnSocket(descriptor int32, rest remainder) {
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, int(descriptor), nil) // Both descriptors are open.
	p.connections[descriptor] <- rest
	delete(p.connections, descriptor)
}

// returnIdleSockets reports whether the poller has none left, and must end.
func (p *httpPoller) returnIdleSockets(isActive map[int32]bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for descriptor := range p.connections {
		if !isActive[descriptor] {
			p.returnSocket(descriptor, remainder{})
		}
	}
	if len(p.connections) == 0 {
		p.connections = nil
	}
	return p.connections == nil
}

// pollSockets waits in the kernel. While one poller is busy, the runtime's network poller may have no
// thread, and would wake another only after 10 ms.
func (p *httpPoller) pollSockets(ctx context.Context, epoll int) {
	defer confineWorker(p.workerIndex, p.workerCount)()
	defer unix.Close(epoll)
	exchange := polledExchange{resolver: p.resolver, reader: bufio.NewReaderSize(nil, maxPolledRequestBytes)}
	var events [pollBatchSize]unix.EpollEvent
	isActive := map[int32]bool{}
	for start := time.Now(); ctx.Err() == nil; {
		if time.Since(start) > pollerIdleInterval {
			if p.returnIdleSockets(isActive) {
				return
			}
			clear(isActive)
			start = time.Now()
		}
		eventCount, _ := unix.EpollWait(epoll, events[:], int(workerExitDelay.Milliseconds())) // fails only with EINTR
		for _, event := range events[:max(eventCount, 0)] {
			isActive[event.Fd] = true
			if rest, isAnswered := exchange.answerRequest(event.Fd); !isAnswered {
				p.mutex.Lock()
				p.returnSocket(event.Fd, rest)
				p.mutex.Unlock()
			}
		}
	}
	p.returnIdleSockets(nil)
}

const maxPolledRequestBytes = 1024

// polledExchange holds the buffers of a poller.
type polledExchange struct {
	resolver       resolver
	request        [maxPolledRequestBytes]byte
	source         bytes.Reader
	reader         *bufio.Reader
	header         fasthttp.RequestHeader
	subset         subsetBuffer
	body, response []byte
}

func (e *polledExchange) answerRequest(descriptor int32) (rest remainder, isAnswered bool) {
	request := e.request[:transferItems(unix.SYS_RECVFROM, uintptr(descriptor), e.request[:])]
	if !e.buildResponse(request) {
		return remainder{unanswered: bytes.Clone(request)}, false
	}
	if length := transferItems(unix.SYS_SENDTO, uintptr(descriptor), e.response); length < len(e.response) {
		return remainder{unwritten: bytes.Clone(e.response[length:])}, false
	}
	return remainder{}, true
}

func (e *polledExchange) buildResponse(request []byte) bool {
	e.source.Reset(request)
	e.reader.Reset(&e.source)
	const chunkedLength = -1
	if header := &e.header; header.Read(e.reader) != nil || e.reader.Buffered() > 0 || !header.IsGet() || !header.IsHTTP11() ||
		header.ConnectionClose() || header.ContentLength() > 0 || header.ContentLength() == chunkedLength {
		return false
	}
	// A path that needs decoding names no declared service.
	target, isLookup := bytes.CutPrefix(e.header.RequestURI(), []byte(lookupPath))
	service, queryString, _ := strings.Cut(borrowString(target), "?")
	query, _, err := parseLookupRequest(service, queryString)
	if isPlain := strings.Trim(queryString, "abcdefghijklmnopqrstuvwxyz0123456789=&.") == ""; !isLookup || !isPlain || err != nil {
		return false
	}
	query.subset = &e.subset
	result := e.resolver.lookUpNow(query)
	if result.outcome != Answered {
		return false
	}
	e.body = appendAnswerJSON(e.body[:0], result)
	e.response = strconv.AppendInt(append(e.response[:0], answerHeader...), int64(len(e.body)), 10)
	e.response = append(append(e.response, "\r\n\r\n"...), e.body...)
	return true
}
