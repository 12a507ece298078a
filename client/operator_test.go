package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"
)

func TestStatusReportsARequestLimitAndNoOutage(t *testing.T) {
	for _, limitedQuery := range []string{"progress=false", ""} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.RawQuery == limitedQuery {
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
