package server

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"

	"lumen/client"
	"lumen/internal/clock"
	"lumen/internal/coordinator"
	"lumen/internal/httpapi"
	"lumen/internal/ledger"
	"lumen/internal/pki"
	"lumen/internal/plan"
	"lumen/internal/region"
	"lumen/internal/transport"
)

var errNotLeader = &client.Error{StatusCode: http.StatusServiceUnavailable, Message: "this node is not the leader"}

func (p *process) serveOperators(ctx context.Context) error {
	mux := http.NewServeMux()
	p.registerStatusHandlers(mux)
	mux.Handle("PUT /v1/domains/{name}/budget", operatorHandler(p.handleSetBudget))
	p.registerMemberHandlers(mux)
	p.registerRecordingHandlers(mux)
	p.registerInstanceHandlers(mux)
	server := transport.NewHTTPSServer(
		transport.Config{Credentials: p.directory.Credentials, CheckPeer: pki.AllowRoles(pki.RoleOperator, pki.RoleReadOnly)},
		httpapi.Authorize(mux, httpapi.ListUserRoles), p.Logger)
	return transport.Serve(ctx, p.Network, p.self.OperatorEndpoint, p.Logger,
		func(listener net.Listener) error { return server.ServeTLS(listener, "", "") }, func() { server.Close() })
}

type operatorHandler = httpapi.Handler

func (p *process) handleSetBudget(request *http.Request) (any, *client.Error) {
	name := request.PathValue("name")
	domain := slices.IndexFunc(p.plan.Domains, func(domain plan.Domain) bool { return strings.EqualFold(domain.Name, name) })
	if domain < 0 {
		return nil, &client.Error{StatusCode: http.StatusNotFound, Message: fmt.Sprintf("domain %q is not declared", name)}
	}
	body := client.BudgetRequest{Milliwatts: -1}
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil || body.Milliwatts < 0 {
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: `the body must be {"budget_milliwatts": N}, with N at least 0`}
	}

	change := ledger.BudgetChange{Domain: region.DomainID(domain), Budget: region.Milliwatts(body.Milliwatts)}
	return p.commitCommand(request, func(leader *coordinator.Coordinator) { leader.SetBudget(change) })
}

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
