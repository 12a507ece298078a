package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// instanceProxy forwards a request about one instance to the agent of its machine.
type instanceProxy struct{ *process }

func (p *instanceProxy) registerHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/instances/{service}/{index}", operatorHandler(p.handleGetInstance))
	mux.Handle("GET /v1/instances/{service}/{index}/logs", operatorHandler(p.handleReadLog))
}

func (p *instanceProxy) handleGetInstance(request *http.Request) (any, *client.Error) {
	return p.proxyInstanceRequest(request, "", &client.InstanceDetail{})
}

func (p *instanceProxy) handleReadLog(request *http.Request) (any, *client.Error) {
	query, failure := httpapi.ParseLogQuery(request)
	if failure != nil {
		return nil, failure
	}
	return p.proxyInstanceRequest(request, "/logs?"+query.Encode(), &client.LogChunk{})
}

func (p *instanceProxy) proxyInstanceRequest(request *http.Request, suffix string, reply any) (any, *client.Error) {
	var compiled *plan.Plan
	var instance target.Target
	var machine region.MachineID
	var err error
	p.withReplica(func(_ clock.Instant, replica *Replica) {
		state := replica.Coordinator().State()
		instance, err = target.ParseInLedger(state, request.PathValue("service")+"/"+request.PathValue("index"), target.Instance)
		if err == nil {
			compiled, machine = state.Plan(), state.GetPlacement(region.InstanceID(instance.ID)).Machine
		}
	})
	if err != nil {
		return nil, httpapi.NewError(http.StatusNotFound, "%v", err)
	}
	if err := p.callInstance(request.Context(), compiled, machine, region.InstanceID(instance.ID), suffix, reply); err != nil {
		return nil, httpapi.NewError(http.StatusBadGateway, "%v", err)
	}
	return reply, nil
}

func (p *instanceProxy) callInstance(ctx context.Context, compiled *plan.Plan, machine region.MachineID, instance region.InstanceID, suffix string, reply any) error {
	err := p.newAgentClient().Call(ctx, agentclient.Locate(compiled, machine), http.MethodGet, fmt.Sprintf("/v1/instances/%d%s", instance, suffix), nil, reply)
	if _, isRefusal := errors.AsType[*client.Error](err); isRefusal {
		return fmt.Errorf("machine %s: %w", compiled.Machines[machine].Name, err)
	} else if err != nil {
		return fmt.Errorf("the agent of machine %s does not answer: %w", compiled.Machines[machine].Name, err)
	}
	return nil
}
