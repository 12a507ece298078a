// Package probe implements readiness checks. Each one that uses the network opens one connection to an
// IP address from a port that no instance declares, uses neither DNS nor a proxy, and ends with its context.
package probe

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"lumen.example/lumen.git/internal/network/transport"
)

const maxResponseHeaderBytes = 64 << 10

var httpTransport = &http.Transport{
	DisableKeepAlives: true, MaxResponseHeaderBytes: maxResponseHeaderBytes,
	DialContext: func(ctx context.Context, _, endpoint string) (net.Conn, error) { return dialEndpoint(ctx, endpoint) },
}

func dialEndpoint(ctx context.Context, endpoint string) (net.Conn, error) {
	address, err := netip.ParseAddrPort(endpoint)
	if err != nil {
		return nil, err
	}
	return transport.HostNetwork{}.Dial(ctx, address)
}

// CheckTCP succeeds if address accepts a connection.
func CheckTCP(ctx context.Context, address netip.AddrPort) error {
	connection, err := transport.HostNetwork{}.Dial(ctx, address)
	if err != nil {
		return err
	}
	return connection.Close()
}

// CheckHTTP succeeds if a GET of path returns a status from 200 to 399. It follows no redirect.
// Errors omit path, which may contain a secret.
func CheckHTTP(ctx context.Context, address netip.AddrPort, path string) error {
	url := "http://" + address.String() + "/" + strings.TrimPrefix(path, "/")
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return errors.New("the http probe's path is not valid in a URL")
	}
	response, err := httpTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusBadRequest {
		err = fmt.Errorf("%s returned HTTP status %d", address, response.StatusCode)
	}
	if response.StatusCode >= http.StatusInternalServerError { // the body of a client error often repeats path
		return &OutputError{err, ReadOutput(response.Body)}
	}
	return err
}

// CheckGRPC succeeds if the standard health service at address reports service as SERVING.
func CheckGRPC(ctx context.Context, address netip.AddrPort, service string) error {
	connection, err := grpc.NewClient("passthrough:///"+address.String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(dialEndpoint))
	if err != nil {
		return err
	}
	defer connection.Close()
	response, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: service})
	if err != nil {
		return err
	}
	if status := response.GetStatus(); status != grpc_health_v1.HealthCheckResponse_SERVING {
		return fmt.Errorf("%s returned gRPC health status %s", address, status)
	}
	return nil
}
