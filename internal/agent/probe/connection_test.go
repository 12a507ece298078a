package probe

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// serveConnections calls handle for one connection after another, and closes each once the client has closed it.
func serveConnections(t *testing.T, handle func(net.Conn)) netip.AddrPort {
	listener := listenOnLoopback(t)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			handle(accepted)
			_, _ = io.Copy(io.Discard, accepted)
			accepted.Close()
		}
	}()
	return getEndpoint(listener)
}

func TestDelayOfTheProberFailsNoProbe(t *testing.T) {
	const timeout, delay = time.Second, 1100 * time.Millisecond
	for name, test := range map[string]struct{ beforeRequest, afterRequest, afterResponse time.Duration }{
		"before the request": {beforeRequest: delay}, "after the request": {afterRequest: delay}, "after the response": {afterResponse: delay},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, err := dial(t.Context(), serveConnections(t, func(accepted net.Conn) {
				for range 2 {
					_, _ = accepted.Read(make([]byte, 1))
					time.Sleep(timeout / 50) // so that the prober waits
					_, _ = accepted.Write([]byte("x"))
				}
			}), timeout)
			if err != nil {
				t.Fatal(err)
			}
			defer c.close()
			time.Sleep(test.beforeRequest)
			for range 2 { // as with TLS
				_, err = c.Write([]byte("x"))
				expectResult(t, "Write", "<nil>", err)
				time.Sleep(test.afterRequest)
				_, err = c.Read(make([]byte, 1))
				expectResult(t, "Read", "<nil>", err)
				time.Sleep(test.afterResponse)
			}
		})
	}
}

func TestSilentInstanceFailsAfterTheTimeout(t *testing.T) {
	const timeout = 50 * time.Millisecond
	silent, full := getEndpoint(listenOnLoopback(t)), listenOnLoopback(t)
	socket, _ := full.(*net.TCPListener).SyscallConn()
	expectResult(t, "listen", "<nil>", socket.Control(func(descriptor uintptr) { _ = unix.Listen(int(descriptor), 0) }))
	expectResult(t, "the connection that fills the backlog", "<nil>", CheckTCP(t.Context(), getEndpoint(full), time.Minute))
	for name, check := range map[string]func() error{
		"tcp":  func() error { return CheckTCP(t.Context(), getEndpoint(full), timeout) },
		"http": func() error { return CheckHTTP(t.Context(), silent, timeout, "/") },
		"grpc": func() error { return CheckGRPC(t.Context(), silent, timeout, "") },
	} {
		start := time.Now()
		if err := check(); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) < timeout {
			t.Errorf("%s: error = %v after %v, expected a timeout after %v", name, err, time.Since(start), timeout)
		}
	}
}

// countTimeWaitSockets returns the number of source ports that closed connections to endpoint hold.
func countTimeWaitSockets(t *testing.T, endpoint netip.AddrPort) int {
	files, _ := procfs.NewDefaultFS()
	sockets, err := files.NetTCP()
	if err != nil {
		t.Fatal(err)
	}
	count := 0
	for _, socket := range sockets {
		if socket.RemPort == uint64(endpoint.Port()) && slices.Contains([]uint64{unix.BPF_TCP_TIME_WAIT, unix.BPF_TCP_FIN_WAIT2}, socket.St) {
			count++
		}
	}
	return count
}

func TestProbesLeaveFewSourcePortsInTimeWait(t *testing.T) {
	const probeCount = 200
	plain := serveConnections(t, func(net.Conn) {})
	web := serveConnections(t, func(accepted net.Conn) {
		_, _ = http.ReadRequest(bufio.NewReader(accepted))
		_, _ = io.WriteString(accepted, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
	})
	listener, server := listenOnLoopback(t), grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	original := gracefulCloses
	defer func() { gracefulCloses = original }()
	gracefulCloses = rate.NewLimiter(0, 10)
	for endpoint, check := range map[netip.AddrPort]func() error{
		plain:                 func() error { return CheckTCP(t.Context(), plain, time.Minute) },
		web:                   func() error { return CheckHTTP(t.Context(), web, time.Minute, "/") },
		getEndpoint(listener): func() error { return CheckGRPC(t.Context(), getEndpoint(listener), time.Minute, "") },
	} {
		for range probeCount {
			expectResult(t, endpoint.String(), "<nil>", check())
		}
		if count := countTimeWaitSockets(t, endpoint); count > probeCount/4 {
			t.Errorf("%d probes of %s hold %d source ports", probeCount, endpoint, count)
		}
	}
}

func TestServerThatAcceptsLateSeesNoError(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		listener := listenOnLoopback(t)
		c, err := dial(t.Context(), getEndpoint(listener), time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		if isAborted {
			c.abort()
		} else {
			c.close()
		}
		time.Sleep(300 * time.Millisecond) // the kernel delays an acknowledgement by at most 200 ms
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		_, err = accepted.Read(make([]byte, 1))
		expectResult(t, "Read", "EOF", err)
		if !isAborted {
			_, err = io.WriteString(accepted, "greeting")
			expectResult(t, "Write", "<nil>", err)
		}
		accepted.Close()
	}
}
