package agent

import (
	"context"
	"net/http"
	"net/netip"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/cluster/membership"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/metrics"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

// inspectionTimeout is below the timeout of a ledger node's call, so that the operator sees the cause.
const inspectionTimeout = 2 * time.Second

// serveOperators serves ledger nodes and users on the announcement port until ctx ends.
func (p *process) serveOperators(ctx context.Context) error {
	config := &p.directory.Config
	listener, err := transport.Listen(ctx, p.Network, netip.AddrPortFrom(config.Address, config.AnnouncementPort), p.Logger)
	if err != nil {
		return err
	}
	server := transport.NewHTTPSServer(transport.Config{
		Credentials: p.directory.Credentials, CheckPeer: pki.AllowRoles(pki.RoleLedger, pki.RoleAgent, pki.RoleOperator, pki.RoleReadOnly),
	}, httpapi.Authorize(httpapi.LimitUsers(http.HandlerFunc(p.routeRequest)), listCallerRoles), p.Logger)
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return server.ServeTLS(listener, "", "")
}

func listCallerRoles(request *http.Request) []pki.Role {
	roles := append(httpapi.ListUserRoles(request), pki.RoleLedger)
	if request.URL.Path == hostPath || request.URL.Path == membership.AnnouncementPath {
		return append(roles, pki.RoleAgent)
	}
	return roles
}

// routeRequest builds its routes for each request. That costs far less than the request's handshake,
// and an agent that nobody asks holds no memory for them.
func (p *process) routeRequest(writer http.ResponseWriter, request *http.Request) {
	mux := http.NewServeMux()
	p.members.RegisterHandlers(mux)
	p.trust.RegisterAnnouncementHandler(mux)
	membership.Forwarder{Members: p.members, Trust: p.trust, Peers: p.newPeerClient()}.RegisterHandlers(mux)
	p.trust.RegisterCertificateHandlers(mux)
	p.registerInstanceHandlers(mux)
	p.registerHostHandlers(mux)
	p.registerWitnessHandler(mux)
	metrics.RegisterHandlers(mux, p.collectMetrics, p.checkReadiness)
	httpapi.Route(mux).ServeHTTP(writer, request)
}

// inspection runs on the goroutine that drives the core, and must not block.
type inspection func(*Core, supervisor.Runner)

// inspectCore returns once inspect has run. It fails while the agent has no plan.
func (p *process) inspectCore(inspect inspection) *client.Error {
	done := make(chan struct{})
	select {
	case p.inspections <- func(core *Core, runner supervisor.Runner) {
		defer close(done)
		inspect(core, runner)
	}:
		<-done
		return nil
	case <-time.After(inspectionTimeout):
		return httpapi.NewError(http.StatusServiceUnavailable, "the agent has not loaded its plan, or is overloaded")
	}
}
