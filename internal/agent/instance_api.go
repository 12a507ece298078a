package agent

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/probe"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/httpapi"
)

// The bounds of client.InstanceDetail.LogTail.
const (
	detailLogLines = 5
	detailLogBytes = 1 << 10
	// detailLogTimeout keeps a hung disk from hiding the other details.
	detailLogTimeout = time.Second
)

func (p *process) registerInstanceHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/instances/{id}", httpapi.Handler(p.handleGetInstance))
	mux.Handle("GET /v1/instances/{id}/logs", httpapi.Handler(p.handleReadLog))
}

// localInstance is the instance that a request names.
type localInstance struct {
	id        region.InstanceID
	detail    client.InstanceDetail // what the core knows
	inspector supervisor.Inspector
}

func (p *process) findInstance(request *http.Request) (found localInstance, failure *client.Error) {
	id, err := strconv.ParseUint(request.PathValue("id"), 10, 32)
	if err != nil {
		return found, httpapi.NewError(http.StatusBadRequest, "instance ID %q is not a number", request.PathValue("id"))
	}
	found.id = region.InstanceID(id)
	failure = p.inspectCore(func(core *Core, runner supervisor.Runner) {
		if compiled := core.View().Plan(); compiled.CanRunOn(found.id, p.machine) {
			local := core.grants[found.id]
			found.inspector, found.detail = runner, client.InstanceDetail{
				Instance: compiled.FormatInstance(found.id), Machine: compiled.Machines[p.machine].Name,
				Phase: local.Phase.String(), Generation: uint32(local.Generation),
			}
		}
	})
	if failure == nil && found.inspector == nil {
		failure = httpapi.NewError(http.StatusNotFound, "the agent's plan does not place instance %d on its machine", id)
	}
	return found, failure
}

func (p *process) handleGetInstance(request *http.Request) (any, *client.Error) {
	instance, failure := p.findInstance(request)
	if failure != nil {
		return nil, failure
	}
	detail, diagnosis := instance.detail, instance.inspector.GetDiagnosis(instance.id)
	detail.LastExit, detail.LaunchWait = diagnosis.LastExit, diagnosis.LaunchWait
	if diagnosis.ProbeFailure != nil {
		detail.ProbeError = diagnosis.ProbeFailure.Error()
	}
	if failure, hasOutput := errors.AsType[*probe.OutputError](diagnosis.ProbeFailure); hasOutput {
		detail.ProbeOutput = failure.Output
	}
	tail := make(chan []byte, 1)
	go func() {
		chunk, _ := instance.inspector.ReadLog(instance.id, client.LogQuery{TailLines: detailLogLines}) // the tail is optional
		tail <- chunk.Data
	}()
	select {
	case data := <-tail:
		detail.LogTail = string(data[max(0, len(data)-detailLogBytes):])
	case <-time.After(detailLogTimeout):
	}
	return detail, nil
}

func (p *process) handleReadLog(request *http.Request) (any, *client.Error) {
	query, failure := httpapi.ParseLogQuery(request)
	if failure != nil {
		return nil, failure
	}
	instance, failure := p.findInstance(request)
	if failure != nil {
		return nil, failure
	}
	chunk, err := instance.inspector.ReadLog(instance.id, query)
	if err != nil {
		return nil, httpapi.NewError(http.StatusInternalServerError, "read the log of %s: %v", instance.detail.Instance, err)
	}
	return chunk, nil
}
