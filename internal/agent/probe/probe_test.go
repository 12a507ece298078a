package probe

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

func getEndpoint(listener net.Listener) netip.AddrPort {
	return netip.MustParseAddrPort(listener.Addr().String())
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func expectResult(t *testing.T, subject, expected string, err error) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("%s: error = %v, expected %s", subject, err, expected)
	}
}

func TestHTTPProbeJudgesTheFirstResponseAndHidesThePath(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/ready":
		case "/redirect":
			http.Redirect(writer, request, "/missing", http.StatusFound)
		case "/starting":
			http.Error(writer, strings.Repeat("x", 2*maxOutputBytes), http.StatusServiceUnavailable)
		case "/large-header":
			writer.Header().Set("Padding", strings.Repeat("x", 2*maxResponseBytes))
		case "/blocked":
			cancel()
			<-request.Context().Done()
		default:
			http.Error(writer, request.RequestURI, http.StatusNotFound)
		}
	}))
	defer server.Close()
	for _, test := range []struct{ path, expected, expectedOutput string }{
		{"ready", "<nil>", ""}, {"/redirect", "<nil>", ""}, {"/missing", "HTTP status 404", ""},
		{"/starting", "HTTP status 503", strings.Repeat("x", maxOutputBytes)},
		{"/large-header", "headers exceeded", ""}, {"/%zz", "not valid in a URL", ""}, {"/blocked", "context canceled", ""},
	} {
		err := CheckHTTP(ctx, getEndpoint(server.Listener), time.Minute, test.path+"?token=secret")
		expectResult(t, test.path, test.expected, err)
		failure := &OutputError{}
		errors.As(err, &failure)
		if failure.Output != test.expectedOutput || strings.Contains(fmt.Sprint(err), "secret") {
			t.Errorf("%s: error %v with output %q, expected no secret and the output %q", test.path, err, failure.Output, test.expectedOutput)
		}
	}
}

func TestGRPCProbeRequiresTheStatusServing(t *testing.T) {
	listener, server, statuses := listenOnLoopback(t), grpc.NewServer(), health.NewServer()
	statuses.SetServingStatus("replica", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	grpc_health_v1.RegisterHealthServer(server, statuses)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	for service, expected := range map[string]string{"": "<nil>", "replica": "NOT_SERVING", "unknown": "NotFound"} {
		expectResult(t, service, expected, CheckGRPC(t.Context(), getEndpoint(listener), time.Minute, service))
	}
}

func TestListenerIsFoundWithItsOwnerUntilItCloses(t *testing.T) {
	listener := listenOnLoopback(t)
	endpoint := getEndpoint(listener)
	expectResult(t, "open port", "<nil>", CheckTCP(t.Context(), endpoint, time.Minute))
	inodes := ListListeners(t.Context(), endpoint)
	if len(inodes) != 1 || !strings.HasPrefix(DescribeOwner(inodes[0]), fmt.Sprintf("process %d ", os.Getpid())) {
		t.Errorf("ListListeners = %v, expected one socket of this process", inodes)
	}
	listener.Close()
	expectResult(t, "closed port", "connection refused", CheckTCP(t.Context(), endpoint, time.Minute))
	if inodes := ListListeners(t.Context(), endpoint); len(inodes) != 0 {
		t.Errorf("ListListeners = %v after Close, expected none", inodes)
	}
}
