package server

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/server/control"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/planchange"
)

// maxSyncReportBytes holds the largest report, even if JSON escapes each of its bytes with 6.
const maxSyncReportBytes = 6*(client.MaxSyncItems+1)*client.MaxSyncTextBytes + httpapi.MaxRequestBytes

// syncService keeps the ledger's record of lumen sync.
type syncService struct {
	*process
	// updateMutex is held from the reading of the record until its successor is committed.
	updateMutex sync.Mutex
}

func (s *syncService) registerHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/sync", operatorHandler(s.handleGetSyncBase))
	mux.Handle("GET /v1/plans/active", operatorHandler(s.handleGetActivePlan))
	mux.Handle("POST /v1/sync/reports", operatorHandler(s.handleSyncReport).WithBodyLimit(maxSyncReportBytes))
	mux.Handle("POST /v1/sync/controls", operatorHandler(s.handleSyncControl))
}

func (s *syncService) handleGetActivePlan(*http.Request) (any, *client.Error) {
	active, err := s.plans.Load().active.load()
	if err != nil {
		return nil, httpapi.NewError(http.StatusInternalServerError, "load the active plan: %v", err)
	}
	return client.ActivePlan{Plan: active.EncodedPlan}, nil
}

func (s *syncService) handleGetSyncBase(*http.Request) (any, *client.Error) {
	base, failure := client.SyncBase{}, errNotLeader
	s.withReplica(func(now clock.Instant, replica *Replica) {
		if state := replica.Coordinator().State(); replica.hasRecentProof(now) {
			base.PlanVersion, failure = uint32(state.Plan().Revision.Version()), nil
			base.NewMachines = planchange.ListNewMachines(state)
			if err := planchange.CheckSyncState(state); err != nil {
				base.Deferral = err.Error()
			}
		}
	})
	return base, failure
}

func (s *syncService) handleSyncReport(request *http.Request) (any, *client.Error) {
	var report client.SyncReport
	if failure := httpapi.DecodeBody(request, &report); failure != nil {
		return nil, failure
	}
	return s.updateSyncRecord(func(state *ledger.State, ledgerTime time.Duration) (update ledger.SyncUpdate, err error) {
		if request.Context().Err() != nil { // while commits are slow, abandoned reports would accumulate before updateMutex
			return update, coordinator.ErrNotLeading
		}
		update.Record, err = planchange.RecordSyncReport(state, ledgerTime, &report)
		update.FreesIdleWatts = !report.KeepsIdleWatts && planchange.CheckSyncState(state) == nil // an outage silences live machines too
		return update, err
	})
}

func (s *syncService) handleSyncControl(request *http.Request) (any, *client.Error) {
	var body client.SyncControl
	if failure := httpapi.DecodeBody(request, &body); failure != nil {
		return nil, failure
	}
	caller, _ := transport.GetRequestIdentity(request) // httpapi.Authorize has checked it
	attribution, err := control.NewAttribution(body.RequestID, caller.Name, body.Reason, body, time.Now())
	if err != nil {
		return nil, convertPlanError(err)
	}
	if receipt, failure := s.findReceipt(attribution); receipt != nil || failure != nil { // without waiting for another commit
		return receipt, failure
	}
	_, failure := s.updateSyncRecord(func(state *ledger.State, _ time.Duration) (update ledger.SyncUpdate, err error) {
		update.Event = ledger.Event{Action: string(body.Action), Target: target.Region.String(), Attribution: attribution}
		switch _, isRepeat := state.FindEvent(attribution.RequestID); {
		case isRepeat:
			err = ledger.ErrRequestIDReused // findReceipt has the answer
		case body.Action == client.ActionApproveSync:
			update.Record, err = planchange.ApproveHold(state, region.LedgerIndex(body.HoldID))
			update.Event.Detail = update.Record.Hold.Summary
		case body.Action == client.ActionForgetSync:
			update.Event.Detail = "deletes the record of lumen sync"
		default:
			err = fmt.Errorf("action %q is unknown; expected %s or %s", body.Action, client.ActionApproveSync, client.ActionForgetSync)
		}
		return update, err
	})
	if receipt, conflict := s.findReceipt(attribution); receipt != nil || conflict != nil {
		return receipt, conflict
	}
	return nil, cmp.Or(failure, errNotLeader)
}

// admitSyncChange commits the plan's size before a change of lumen sync, so that neither a failover nor a restart of the
// sync forgets a removal. It fails if the change is held.
func (s *syncService) admitSyncChange(options *client.SyncChange, change *planchange.Change) (refusal error) {
	_, failure := s.updateSyncRecord(func(state *ledger.State, ledgerTime time.Duration) (update ledger.SyncUpdate, _ error) {
		update.Record, refusal = planchange.JudgeSyncChange(state, ledgerTime, options, change)
		return update, nil
	})
	if failure != nil {
		return coordinator.ErrNotLeading
	}
	return refusal
}

func (s *syncService) updateSyncRecord(buildUpdate func(*ledger.State, time.Duration) (ledger.SyncUpdate, error)) (any, *client.Error) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	update, err := ledger.SyncUpdate{}, coordinator.ErrNotLeading
	s.withReplica(func(now clock.Instant, replica *Replica) {
		if replica.hasRecentProof(now) {
			update, err = buildUpdate(replica.Coordinator().State(), replica.GetLedgerTime(now))
		}
	})
	if err != nil {
		return nil, convertPlanError(err)
	}
	// The update stays queued when its request ends, and the next one must be built from its result.
	return s.commitCommand(context.Background(), func(leader *coordinator.Coordinator) { leader.QueueSyncUpdate(update) })
}
