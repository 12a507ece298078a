package server

import (
	"context"
	"net"
	"net/http"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/server/coordinator"
)

var errNotLeader = &client.Error{StatusCode: http.StatusServiceUnavailable, Message: "this node is not the leader"}

func (p *process) serveOperators(ctx context.Context) error {
	mux := http.NewServeMux()
	p.registerStatusHandlers(mux)
	p.registerControlHandlers(mux)
	p.registerMemberHandlers(mux)
	p.registerPlanHandlers(mux)
	p.registerRecordingHandlers(mux)
	p.registerInstanceHandlers(mux)
	p.registerMonitoringHandlers(mux)
	p.registerCertificateHandlers(mux)
	server := transport.NewHTTPSServer(
		transport.Config{Credentials: p.directory.Credentials, CheckPeer: pki.AllowRoles(pki.RoleOperator, pki.RoleReadOnly)},
		httpapi.Authorize(httpapi.LimitUsers(mux), httpapi.ListUserRoles), p.Logger)
	return transport.Serve(ctx, p.Network, p.self.OperatorEndpoint, p.Logger,
		func(listener net.Listener) error { return server.ServeTLS(listener, "", "") }, func() { server.Close() })
}

type operatorHandler = httpapi.Handler

// commitCommand calls queue, and returns a client.Receipt once the commands that it queued are committed.
func (p *process) commitCommand(request *http.Request, queue func(*coordinator.Coordinator)) (any, *client.Error) {
	result := make(chan region.LedgerIndex, 1)
	p.withReplica(func(_ clock.Instant, replica *Replica) {
		queue(replica.Coordinator())
		replica.Coordinator().AfterNextBatch(func(index region.LedgerIndex) { result <- index })
	})
	p.needsFlush.Raise()
	select {
	case index := <-result:
		if index != 0 {
			return client.Receipt{LedgerIndex: uint64(index)}, nil
		}
	case <-request.Context().Done():
	}
	return nil, errNotLeader
}
