package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/control"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/planchange"
)

// maxPlanRequestBytes holds the largest bundle in base64.
const maxPlanRequestBytes = plan.MaxBundleBytes/3*4 + httpapi.MaxRequestBytes

func (p *planChanger) registerHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/plans", operatorHandler(p.handleListPlans))
	mux.Handle("POST /v1/plans", operatorHandler(p.handleChangePlan).WithBodyLimit(maxPlanRequestBytes))
}

// planChanger serves lumen apply and lumen plans, and admits one change at a time.
type planChanger struct {
	*process
	syncs       *syncService
	latestMutex sync.Mutex
	latest      *planChangeCall
	// preparationMutex bounds the memory and CPU time that dry runs take from the leader.
	preparationMutex sync.Mutex
	surveyFailure    error // of the last checkUIDSupport
	surveyTime       time.Time
}

// planChangeCall outlives its HTTP request, so that a repeat of the request can wait for it.
type planChangeCall struct {
	requestDigest uint64 // which covers the request_id
	done          chan struct{}
	result        *client.PlanChangeResult
	failure       *client.Error
}

func (p *planChanger) handleListPlans(*http.Request) (any, *client.Error) {
	state, _, isCurrent := p.copyLedger()
	history := planchange.DescribeHistory(state)
	history.IsCurrent = isCurrent
	return history, nil
}

func (p *planChanger) handleChangePlan(request *http.Request) (any, *client.Error) {
	var body client.PlanChange
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields() // a misspelled dry_run must not take effect
	if err := decoder.Decode(&body); err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "decode the request body: %v", err)
	}
	if body.DryRun {
		return p.changePlan(&body, ledger.Attribution{})
	}
	caller, _ := transport.GetRequestIdentity(request) // httpapi.Authorize has checked it
	attribution, err := control.NewAttribution(body.RequestID, caller.Name, body.Reason, body, time.Now())
	if err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "%v", err)
	}
	call := p.startPlanChange(&body, attribution)
	if call.requestDigest != attribution.RequestDigest {
		return nil, httpapi.NewError(http.StatusConflict, "%v; see lumen plans", coordinator.ErrPlanChangeInProgress)
	}
	select {
	case <-call.done:
		return call.result, call.failure
	case <-request.Context().Done():
		return nil, errNotLeader
	}
}

// startPlanChange returns the change in progress, and starts one if there is none.
func (p *planChanger) startPlanChange(request *client.PlanChange, attribution ledger.Attribution) *planChangeCall {
	p.latestMutex.Lock()
	defer p.latestMutex.Unlock()
	if p.latest == nil {
		call := &planChangeCall{requestDigest: attribution.RequestDigest, done: make(chan struct{})}
		p.latest = call
		go func() {
			call.result, call.failure = p.changePlan(request, attribution)
			p.latestMutex.Lock()
			defer p.latestMutex.Unlock()
			p.latest = nil
			close(call.done)
		}()
	}
	return p.latest
}

func (p *planChanger) changePlan(request *client.PlanChange, attribution ledger.Attribution) (*client.PlanChangeResult, *client.Error) {
	change, err := p.preparePlanChange(request, attribution)
	if err == nil && request.Sync != nil && !request.DryRun {
		err = p.syncs.admitSyncChange(request.Sync, change)
	}
	if err == nil && change.Next != nil && !request.DryRun {
		change.Activation.Event.Attribution = attribution
		err = p.commitPlanChange(change)
	}
	if err != nil {
		return nil, convertPlanError(err)
	}
	return &change.Result, nil
}

func convertPlanError(err error) *client.Error {
	switch {
	case errors.Is(err, coordinator.ErrNotLeading):
		return errNotLeader
	case errors.As(err, &planchange.Refusal{}), errors.Is(err, ledger.ErrRequestIDReused):
		failure := httpapi.NewError(http.StatusConflict, "%v", err)
		if cause, isReserved := errors.AsType[*ledger.ReservedAddressError](err); isReserved {
			failure.AddressConflict = &client.AddressConflict{RemovedMachines: cause.RemovedMachines}
		}
		return failure
	default:
		return convertRequestError(err)
	}
}

func (p *planChanger) preparePlanChange(request *client.PlanChange, attribution ledger.Attribution) (*planchange.Change, error) {
	p.preparationMutex.Lock()
	defer p.preparationMutex.Unlock()
	state, plans, isCurrent := p.copyLedger()
	if !isCurrent {
		return nil, coordinator.ErrNotLeading
	}
	versions, requestID := state.ListPlanVersions(), attribution.RequestID
	if i := slices.IndexFunc(versions, func(version ledger.PlanVersion) bool { return version.Event.RequestID == requestID }); i >= 0 && requestID != "" {
		version, event := uint32(versions[i].Revision.Version()), versions[i].Event
		_, summary, _ := strings.Cut(event.Detail, ": ")
		return &planchange.Change{Result: client.PlanChangeResult{BaseVersion: version - 1, Version: version, LedgerIndex: uint64(event.Index), Summary: summary}}, event.CheckRepeat(attribution)
	}
	if event, isApplied := state.FindEvent(requestID); isApplied { // on another route, or for a version that is no longer listed
		return nil, fmt.Errorf("request_id %q of ledger index %d: %w", requestID, event.Index, ledger.ErrRequestIDReused)
	}
	active, err := plans.active.load()
	if err != nil {
		return nil, err
	}
	base := planchange.Base{State: state, LoadInitial: p.initial.loadFiles, Active: active, Cluster: p.getCluster(), AdaptManifest: p.AdaptManifest}
	base.CheckUIDSupport = func(isRequired bool) error { return p.checkUIDSupport(state, request.Sync != nil, isRequired) }
	change, err := planchange.Prepare(base, request, rand.Uint64())
	if err == nil && change.Next != nil {
		err = p.checkPlanQuorum(excludeUndeclaredWitnesses(change.Next), request.DryRun)
	}
	return change, err
}

func (p *planChanger) commitPlanChange(change *planchange.Change) error {
	current, _ := p.getMembership()
	fetchWindow := change.Next.ComputeFetchWindow(p.getPlan(), len(current.Members))
	exclusion := excludeUndeclaredWitnesses(change.Next)
	change.Next = nil // the node decodes its own copy from the log
	isDistributed, outcome := make(chan struct{}, 1), make(chan error, 1)
	p.withReplica(func(_ clock.Instant, replica *Replica) {
		state := replica.Coordinator().State()
		replica.Coordinator().ChangePlan(coordinator.PlanChange{
			Bundle: change.Bundle, Activation: change.Activation, FetchWindow: fetchWindow,
			OnDistributed: func() { isDistributed <- struct{}{} },
			OnFinished: func(err error) {
				change.Result.LedgerIndex = uint64(state.Index())
				outcome <- err
			},
		})
	})
	p.Logger.Info("plan staged", "plan_version", change.Result.Version, "bundle_bytes", len(change.Bundle))
	go runtime.GC() // so that the garbage of the preparation does not add to the peak of the activation
	for {
		p.needsFlush.Raise()
		select {
		case <-isDistributed:
			p.activatePlan(&change.Activation, exclusion)
		case err := <-outcome:
			if err != nil {
				return planchange.Refuse("%w", err)
			}
			return nil
		}
	}
}

// activatePlan repeats the checks whose result may have changed during the distribution.
func (p *planChanger) activatePlan(activation *ledger.PlanActivation, exclusion consensus.Exclusion) {
	p.Logger.Info("plan distributed", "plan_version", activation.Revision.Version())
	p.buildSuccessor()
	err := p.checkPlanQuorum(exclusion, false)
	p.withReplica(func(_ clock.Instant, replica *Replica) {
		if err == nil {
			err = planchange.CheckActivation(replica.Coordinator().State(), activation)
		}
		if err != nil {
			replica.Coordinator().CancelPlanChange(activation.Revision, err)
		} else {
			replica.Coordinator().ActivatePlan(activation.Revision)
		}
	})
}
