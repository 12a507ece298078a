package server

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/control"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// controlService commits operators' controls and lists the recorded events.
type controlService struct{ *process }

func (s *controlService) registerHandlers(mux *http.ServeMux) {
	mux.Handle("POST /v1/controls", operatorHandler(s.handleControl))
	mux.Handle("GET /v1/events", operatorHandler(s.handleListEvents))
}

func (s *controlService) handleControl(request *http.Request) (any, *client.Error) {
	var body client.Control
	var attribution ledger.Attribution
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields() // a misspelled dry_run must not take effect
	caller, err := transport.GetRequestIdentity(request)
	err = errors.Join(err, decoder.Decode(&body))
	if err == nil && !body.DryRun {
		attribution, err = control.AttributeControl(body, caller.Name, time.Now())
	}
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: err.Error()}
	}

	var result *client.ControlResult
	var command *ledger.Control
	var revision plan.Revision
	failure := errNotLeader
	s.withReplica(func(now clock.Instant, replica *Replica) {
		if replica.hasRecentProof(now) {
			result, command, failure = prepareControl(now, replica.Coordinator(), &body, attribution)
			revision = replica.Coordinator().State().Plan().Revision
		}
	})
	if command == nil {
		return result, failure
	}
	receipt, failure := s.commitRequest(request.Context(), attribution, func(leader *coordinator.Coordinator) {
		if leader.State().Plan().Revision == revision { // another plan may have reused the ID of the target
			leader.QueueControl(*command)
		}
	})
	if failure != nil {
		return nil, failure
	}
	result.LedgerIndex = receipt.LedgerIndex
	return result, nil
}

// prepareControl returns no command for a request that is invalid, refused, a dry run or already applied.
func prepareControl(
	now clock.Instant, leader *coordinator.Coordinator, request *client.Control, attribution ledger.Attribution,
) (*client.ControlResult, *ledger.Control, *client.Error) {
	state := leader.State()
	switch event, isApplied, err := state.FindRequest(attribution); {
	case err != nil:
		return nil, nil, httpapi.NewError(http.StatusConflict, "%v", err)
	case isApplied:
		return &client.ControlResult{Action: request.Action, Target: cmp.Or(event.Target, request.Target), LedgerIndex: uint64(event.Index), Effect: event.Detail}, nil, nil
	}
	command, err := control.Resolve(state, request)
	if err != nil {
		return nil, nil, convertRequestError(err)
	}
	if err := leader.CheckControl(now, &command); err != nil {
		return nil, nil, &client.Error{StatusCode: http.StatusConflict, Message: string(request.Action) + " refused: " + err.Error()}
	}
	effect := control.DescribeEffect(state, &command)
	result := &client.ControlResult{
		Action: request.Action, Target: command.Target.Format(state.Plan()), DryRun: request.DryRun, LedgerIndex: uint64(state.Index()),
		Effect: effect.Summary, Warnings: effect.Warnings,
	}
	if request.DryRun {
		return result, nil, nil
	}
	command.Attribution, command.Detail = attribution, effect.Summary
	return result, &command, nil
}

func (s *controlService) handleListEvents(request *http.Request) (any, *client.Error) {
	text := request.URL.Query().Get("after")
	afterIndex, err := strconv.ParseUint("0"+text, 10, 64)
	if err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "after %q is not a ledger index", text)
	}
	text = request.URL.Query().Get("limit")
	limit, err := strconv.Atoi(cmp.Or(text, strconv.Itoa(ledger.MaxEvents)))
	if err != nil || limit < 1 {
		return nil, httpapi.NewError(http.StatusBadRequest, "limit %q is not a count above 0", text)
	}
	list := client.EventList{Events: []client.Event{}}
	var events []ledger.Event
	s.withReplica(func(now clock.Instant, replica *Replica) {
		events, list.IsCurrent = replica.Coordinator().State().Events(), replica.hasRecentProof(now)
	})
	for _, event := range events[max(0, len(events)-limit):] {
		if uint64(event.Index) > afterIndex {
			list.Events = append(list.Events, control.ConvertEvent(event))
		}
	}
	return list, nil
}
