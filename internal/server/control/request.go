// Package control turns an operator's request into a ledger command, and describes its effect. It does no I/O.
package control

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// These limits keep ledger.MaxEvents events under about 8 MB.
const (
	maxReasonBytes    = 500
	maxRequestIDBytes = 64
)

// NewAttribution returns the attribution of a request that will be recorded. body is its decoded body.
func NewAttribution(requestID, actor, reason string, body any, wallTime time.Time) (ledger.Attribution, error) {
	switch {
	case strings.TrimSpace(reason) == "":
		return ledger.Attribution{}, errors.New("a reason is required: pass --reason TEXT, or --dry-run to see the effect")
	case len(reason) > maxReasonBytes:
		return ledger.Attribution{}, fmt.Errorf("reason has %d bytes, above the limit of %d", len(reason), maxReasonBytes)
	case requestID == "" || len(requestID) > maxRequestIDBytes:
		return ledger.Attribution{}, fmt.Errorf("request_id has %d bytes, expected 1 to %d", len(requestID), maxRequestIDBytes)
	default:
		digest, err := computeRequestDigest(actor, body)
		return ledger.Attribution{RequestID: ledger.RequestID(requestID), Actor: actor, Reason: reason, UnixMilliseconds: wallTime.UnixMilli(), RequestDigest: digest}, err
	}
}

// AttributeControl is NewAttribution without observed_index, which a client reads again for each repeat of a fence.
func AttributeControl(request client.Control, actor string, wallTime time.Time) (ledger.Attribution, error) {
	request.ObservedIndex = 0
	return NewAttribution(request.RequestID, actor, request.Reason, request, wallTime)
}

// computeRequestDigest identifies the route by the type of body. The result is never 0.
func computeRequestDigest(actor string, body any) (uint64, error) {
	hash := sha256.New()
	if err := json.NewEncoder(hash).Encode([]any{actor, fmt.Sprintf("%T", body), body}); err != nil {
		return 0, fmt.Errorf("encode the request body: %w", err)
	}
	return binary.BigEndian.Uint64(hash.Sum(nil)) | 1, nil
}

// Resolve returns the command that a request asks for, without its Attribution and Detail.
func Resolve(state *ledger.State, request *client.Control) (command ledger.Control, err error) {
	action, isKnown := ledger.ParseAction(string(request.Action))
	if !isKnown || action == ledger.ActionWarn {
		return command, fmt.Errorf("action %q is unknown", request.Action)
	}
	command = ledger.Control{Action: action, KeepsDependents: request.Only, IsForced: request.Force, ReleasesPower: request.Release}
	if command.Target, err = target.ParseInLedger(state, request.Target, action.ListTargetKinds()...); err != nil {
		return command, err
	}
	switch action {
	case ledger.ActionStop, ledger.ActionStart, ledger.ActionHandover:
		// Only the stop of the region reaches handed-over machines: Lumen could not start a part again there.
		command.IncludesHandedOver = command.Target.Kind == target.Region
	case ledger.ActionSetBudget:
		if request.BudgetMilliwatts == nil || *request.BudgetMilliwatts < 0 || *request.BudgetMilliwatts > int64(input.MaxWatts) {
			return command, fmt.Errorf("set_budget needs budget_milliwatts from 0 to %d", input.MaxWatts)
		}
		command.Budget = region.Milliwatts(*request.BudgetMilliwatts)
	case ledger.ActionSetMinReady:
		command.MinReady = request.MinReady
		if request.MinReady < 1 {
			return command, fmt.Errorf("set_min_ready needs a min_ready of at least 1, not %d", request.MinReady)
		}
	case ledger.ActionDisableInference, ledger.ActionEnableInference:
		command.Inferences, err = ledger.ParseInferences(request.Inferences)
	case ledger.ActionWaive:
		command.Dependency, err = findService(state.Plan(), request.Dependency)
	case ledger.ActionFence, ledger.ActionStayOff:
		if request.ObservedIndex == 0 && !request.DryRun || request.ObservedIndex > uint64(state.Index()) {
			return command, fmt.Errorf("%s needs observed_index, the ledger_index of a dry run", action)
		}
		command.ObservedIndex = cmp.Or(region.LedgerIndex(request.ObservedIndex), state.Index())
	}
	return command, err
}

func findService(compiled *plan.Plan, name string) (region.ServiceID, error) {
	service, err := target.Parse(compiled, name, target.Service)
	return region.ServiceID(service.ID), err
}

// ConvertEvent returns the public form of an event.
func ConvertEvent(event ledger.Event) client.Event {
	converted := client.Event{
		LedgerIndex: uint64(event.Index), Action: event.Action, Target: event.Target, Actor: event.Actor, Reason: event.Reason, Effect: event.Detail,
	}
	if event.UnixMilliseconds != 0 {
		converted.Time = time.UnixMilli(event.UnixMilliseconds).UTC()
	}
	return converted
}
