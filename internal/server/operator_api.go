package server

import (
	"context"
	"errors"
	"net"
	"net/http"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan/target"
)

var errNotLeader = &client.Error{StatusCode: http.StatusServiceUnavailable, Message: "this node is not the leader"}

// operatorService is a job that has routes in the operator API.
type operatorService interface{ registerHandlers(*http.ServeMux) }

func (p *process) serveOperators(ctx context.Context, services ...operatorService) error {
	mux := http.NewServeMux()
	for _, service := range services {
		service.registerHandlers(mux)
	}
	server := transport.NewHTTPSServer(
		transport.Config{Credentials: p.directory.Credentials, CheckPeer: pki.AllowRoles(pki.RoleOperator, pki.RoleReadOnly)},
		httpapi.Authorize(httpapi.LimitUsers(httpapi.Route(mux)), httpapi.ListUserRoles), p.Logger)
	return transport.Serve(ctx, p.Network, p.self.OperatorEndpoint, p.Logger,
		func(listener net.Listener) error { return server.ServeTLS(listener, "", "") }, func() { server.Close() })
}

// convertRequestError returns the failure of a request that is invalid.
func convertRequestError(err error) *client.Error {
	if errors.As(err, new(target.UnknownNameError)) {
		return httpapi.NewError(http.StatusNotFound, "%v", err)
	}
	return httpapi.NewError(http.StatusBadRequest, "%v", err)
}

type operatorHandler = httpapi.Handler
