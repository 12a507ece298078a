package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
)

func TestInstanceIsResolvedByTheNewestNode(t *testing.T) {
	operator, config := &Operator{}, &Config{}
	for index, name := range []string{"stale", "newest"} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var reply any = InstanceDetail{Machine: name}
			if request.URL.Path == "/v1/status" {
				reply = Status{Nodes: []NodeStatus{{Name: name, CommitIndex: uint64(index)}}}
			}
			_ = json.NewEncoder(writer).Encode(reply)
		}))
		defer server.Close()
		operator.http, config.Nodes = server.Client(), append(config.Nodes, ConfigNode{Name: name, Endpoint: netip.MustParseAddrPort(server.Listener.Addr().String())})
	}
	operator.config.Store(config)
	if detail, err := operator.GetInstance(t.Context(), "db/0"); err != nil || detail.Machine != "newest" {
		t.Errorf("GetInstance() = %+v, %v; expected the answer of the node newest", detail, err)
	}
}
