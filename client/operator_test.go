package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

func TestStatusReportsARequestLimitAndNoOutage(t *testing.T) {
	for _, limitedQuery := range []string{"progress=false", ""} {
		ctx, cancel := context.WithCancel(t.Context())
		var refusalCount atomic.Int32
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.RawQuery == limitedQuery {
				if refusalCount.Add(1) == 4 {
					cancel()
				}
				writer.WriteHeader(http.StatusTooManyRequests)
				return
			}
			_ = json.NewEncoder(writer).Encode(Status{Leader: "n1", Nodes: []NodeStatus{{Name: "n1", Role: RoleLeader, Term: 1}}})
		}))
		defer server.Close()
		operator := &Operator{http: server.Client()}
		operator.config.Store(&Config{Nodes: []ConfigNode{{Name: "n1", Endpoint: netip.MustParseAddrPort(server.Listener.Addr().String())}}})
		if status, err := operator.GetStatus(t.Context()); !isOverLimit(err) {
			t.Errorf("GetStatus() with a limit on the query %q = %+v, %v; expected status 429", limitedQuery, status, err)
		}
		refusalCount.Store(0)
		if err := operator.callLeader(ctx, http.MethodPost, "/v1/controls", nil, &Receipt{}); !isOverLimit(err) {
			t.Errorf("callLeader() with a limit on the query %q = %v; expected status 429", limitedQuery, err)
		}
		cancel()
	}
}

func TestNodeSurveyOutlastsAStorageCheckThatHangs(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(2100 * time.Millisecond)
		_ = json.NewEncoder(writer).Encode(HostReport{StorageProblem: "timeout"})
	}))
	defer server.Close()
	operator := &Operator{http: server.Client()}
	operator.config.Store(&Config{Nodes: []ConfigNode{{Name: "n1", Endpoint: netip.MustParseAddrPort(server.Listener.Addr().String())}}})
	if report := operator.SurveyNodes(t.Context())[0]; report.StorageProblem == "" {
		t.Errorf("report = %+v, expected a storage problem", report)
	}
}
