package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/control"
	"lumen.example/lumen.git/internal/server/coordinator"
)

func TestRequestIDIsAcknowledgedOnlyForItsOwnChange(t *testing.T) {
	r := newTestReplica(t)
	state, p := r.Coordinator().State(), &process{replica: r.Replica}
	body := client.CertificateChange{Action: client.ActionRevoke, Holder: "user/alice", Reason: "test", RequestID: "first"}
	attribution, err := control.NewAttribution(body.RequestID, "", body.Reason, body, time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	state.Apply(state.Index()+1, 2, &ledger.Batch{TrustChanges: []ledger.TrustChange{{Event: ledger.Event{Action: "revoke", Attribution: attribution}}}})
	buildRequest := func(fields string) *http.Request {
		return httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(`{"reason": "test", "request_id": "first", `+fields+`}`))
	}

	// Nothing commits here, so the answer cannot wait for another entry.
	receipt, failure := (&trustService{process: p}).handleChangeCertificates(buildRequest(`"action": "revoke", "holder": "user/alice"`))
	if failure != nil || receipt.(*client.Receipt).LedgerIndex != uint64(state.Index()) {
		t.Errorf("the repeat got %v and %v, expected ledger index %d", receipt, failure, state.Index())
	}
	_, certificateFailure := (&trustService{process: p}).handleChangeCertificates(buildRequest(`"action": "revoke", "holder": "user/bob"`))
	_, syncFailure := (&syncService{process: p}).handleSyncControl(buildRequest(`"action": "sync_forget"`))
	_, _, controlFailure := prepareControl(0, coordinator.New(0, state, coordinator.NewConfig()), &client.Control{Action: client.ActionPause}, ledger.Attribution{RequestID: "first", Reason: "test", RequestDigest: 1})
	for route, failure := range map[string]*client.Error{"certificates": certificateFailure, "sync": syncFailure, "controls": controlFailure} {
		if failure == nil || failure.StatusCode != http.StatusConflict {
			t.Errorf("another change on the route %s got %v, expected status 409", route, failure)
		}
	}
}

func TestSyncUpdateExcludesTheNextUntilItIsCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestReplica(t)
		r.now = max(r.now, clock.Now()).Add(time.Minute) // the handlers read the real clock
		r.Flush(r.now)
		for range 2 {
			r.deliverEvent(consensus.ReadConfirmed{ID: r.readID})
		}
		service := &syncService{process: &process{replica: r.Replica}}
		ctx, cancel := context.WithCancel(t.Context())
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(`{"action": "sync_forget", "reason": "test", "request_id": "first"}`))
		go func() { _, _ = service.handleSyncControl(request) }()
		synctest.Wait()
		cancel()
		synctest.Wait()
		if service.updateMutex.TryLock() {
			t.Error("updateMutex is free while an update is queued")
		}
		r.deliverEvent(consensus.LeaderChanged{Term: 3})
	})
}
