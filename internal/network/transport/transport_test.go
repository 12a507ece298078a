package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/testsupport"
)

const testMessageLimit = 1 << 16

var discardLogger = slog.New(slog.DiscardHandler)

func listenOnLoopback(t *testing.T) (net.Listener, netip.AddrPort) {
	t.Helper()
	address := testsupport.NewLoopbackBlock(t).GetEndpoint(1, 7400)
	listener, err := Listen(t.Context(), nil, address, discardLogger)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener, address
}

// startServer serves gRPC health checks to agents, and reports the identity of each unary caller.
func startServer(t *testing.T, credentials *pki.Credentials) (netip.AddrPort, <-chan pki.Identity) {
	listener, address := listenOnLoopback(t)
	callers := make(chan pki.Identity, 16)
	config := Config{Credentials: credentials, CheckPeer: pki.AllowRoles(pki.RoleAgent), MaxMessageBytes: testMessageLimit}
	server := NewGRPCServer(config, grpc.UnaryInterceptor(
		func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			identity, err := GetPeerIdentity(ctx)
			if err != nil {
				return nil, err
			}
			callers <- identity
			return handler(ctx, request)
		}))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return address, callers
}

func newHealthClient(t *testing.T, address netip.AddrPort, config Config) grpc_health_v1.HealthClient {
	t.Helper()
	connection, err := NewGRPCClient(address, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return grpc_health_v1.NewHealthClient(connection)
}

// redirectingNetwork connects every dial to one address.
type redirectingNetwork struct {
	HostNetwork
	target netip.AddrPort
}

func (n redirectingNetwork) Dial(ctx context.Context, _ netip.AddrPort) (net.Conn, error) {
	return n.HostNetwork.Dial(ctx, n.target)
}

func TestGRPCAuthenticatesBothEnds(t *testing.T) {
	authority := testsupport.NewAuthority(t)
	address, callers := startServer(t, authority.IssueNode(1))
	unbound := netip.AddrPortFrom(address.Addr(), address.Port()+1)
	agent, expectNode := authority.IssueMachine(7), pki.ExpectNode(1)
	for _, test := range []struct {
		name     string
		address  netip.AddrPort
		config   Config
		service  string
		expected codes.Code
	}{
		{"agent", address, Config{Credentials: agent, CheckPeer: expectNode}, "", codes.OK},
		{"injected network", unbound, Config{Credentials: agent, CheckPeer: expectNode, Network: redirectingNetwork{target: address}}, "", codes.OK},
		{"wrong server", address, Config{Credentials: agent, CheckPeer: pki.ExpectNode(2)}, "", codes.Unavailable},
		{"wrong role", address, Config{Credentials: authority.IssueOperator(), CheckPeer: expectNode}, "", codes.Unavailable},
		{"oversized message", address, Config{Credentials: agent, CheckPeer: expectNode}, strings.Repeat("x", testMessageLimit), codes.ResourceExhausted},
	} {
		t.Run(test.name, func(t *testing.T) {
			request := &grpc_health_v1.HealthCheckRequest{Service: test.service}
			_, err := newHealthClient(t, test.address, test.config).Check(t.Context(), request)
			if status.Code(err) != test.expected {
				t.Fatalf("Check() = %v, expected code %v", err, test.expected)
			}
			if err == nil {
				if actual := <-callers; actual != agent.Identity() {
					t.Errorf("GetPeerIdentity() = %v, expected %v", actual, agent.Identity())
				}
			}
			if len(callers) > 0 {
				t.Errorf("the handler ran for %v", <-callers)
			}
		})
	}
}

func TestRevocationEndsOpenStream(t *testing.T) {
	for _, revokedEnd := range []string{"client", "server"} {
		t.Run(revokedEnd, func(t *testing.T) {
			authority := testsupport.NewAuthority(t)
			node, agent := authority.IssueNode(1), authority.IssueMachine(0)
			address, _ := startServer(t, node)
			client := newHealthClient(t, address, Config{Credentials: agent, CheckPeer: pki.ExpectNode(1)})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			stream, err := client.Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
			if err == nil {
				_, err = stream.Recv()
			}
			if err != nil {
				t.Fatal(err)
			}
			if revokedEnd == "client" {
				node.Revoke(pki.Revocation{Identity: agent.Identity(), IssuedBefore: 1})
			} else {
				agent.Revoke(pki.Revocation{Identity: node.Identity(), IssuedBefore: 1})
			}
			if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
				t.Errorf("Recv() after revocation = %v, expected Unavailable", err)
			}
			if _, err := client.Check(ctx, &grpc_health_v1.HealthCheckRequest{}); status.Code(err) != codes.Unavailable {
				t.Errorf("Check() after revocation = %v, expected Unavailable", err)
			}
		})
	}
}

func TestHTTPSIdentifiesClientUntilRevoked(t *testing.T) {
	authority := testsupport.NewAuthority(t)
	node, operator := authority.IssueNode(1), authority.IssueOperator()
	listener, address := listenOnLoopback(t)
	server := NewHTTPSServer(Config{Credentials: node, CheckPeer: pki.AllowRoles(pki.RoleOperator)},
		http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			identity, _ := GetRequestIdentity(request)
			_, _ = io.WriteString(writer, identity.String())
		}), discardLogger)
	go func() { _ = server.ServeTLS(listener, "", "") }()
	defer server.Close()

	client := http.Client{Transport: &http.Transport{TLSClientConfig: operator.NewClientConfig(pki.ExpectNode(1))}}
	sendRequest := func() (int, string) {
		response, err := client.Get("https://" + address.String())
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(body)
	}
	if _, actual := sendRequest(); actual != operator.Identity().String() {
		t.Errorf("GetRequestIdentity() = %s, expected %s", actual, operator.Identity())
	}
	node.Revoke(pki.Revocation{Identity: operator.Identity(), IssuedBefore: 1})
	if actual, _ := sendRequest(); actual != http.StatusForbidden {
		t.Errorf("status on the open connection after revocation = %d, expected 403", actual)
	}
}

// logCallback receives each log line.
type logCallback func(line string)

func (c logCallback) Write(line []byte) (int, error) {
	c(string(line))
	return len(line), nil
}

func TestBindIsRetriedAndLogsCause(t *testing.T) {
	address := testsupport.NewLoopbackBlock(t).GetEndpoint(1, 7400)
	for protocol, bind := range map[string]func(context.Context, *slog.Logger) (io.Closer, error){
		"tcp": func(ctx context.Context, logger *slog.Logger) (io.Closer, error) {
			return Listen(ctx, nil, address, logger)
		},
		"udp": func(ctx context.Context, logger *slog.Logger) (io.Closer, error) {
			return ListenUDP(ctx, address, logger)
		},
	} {
		t.Run(protocol, func(t *testing.T) {
			first, err := bind(t.Context(), discardLogger)
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			_, err = bind(ctx, slog.New(slog.NewTextHandler(logCallback(func(string) { cancel() }), nil)))
			if !errors.Is(err, context.Canceled) || !errors.Is(err, syscall.EADDRINUSE) {
				t.Errorf("canceled bind = %v, expected the cancellation and EADDRINUSE", err)
			}

			var log string
			second, err := bind(t.Context(), slog.New(slog.NewTextHandler(logCallback(func(line string) {
				log += line
				first.Close()
			}), nil)))
			if err != nil {
				t.Fatal(err)
			}
			second.Close()
			if !strings.Contains(log, syscall.EADDRINUSE.Error()) {
				t.Errorf("log = %q, expected the cause of the failure", log)
			}
		})
	}
}
