package agentclient

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestSurveyDelegatesAndBlamesOnlyTheMissingAgent(t *testing.T) {
	const machineCount, port = 20, 7490
	for missing, expectedHandshakes := range map[region.MachineID]int32{machineCount: 1, 7: 1, 0: machineCount - 1} {
		authority, block := testsupport.NewAuthority(t), testsupport.NewLoopbackBlock(t)
		declared := "domains: [{name: site, budget_watts: 9}]\nservices: [{name: db, machines: [m0]}]\nmachines:\n"
		var machines []region.MachineID
		var leaderHandshakes atomic.Int32
		for id := range region.MachineID(machineCount) {
			declared += fmt.Sprintf("- {name: m%d, address: %s, domain: site}\n", id, block.GetAddress(int(id)+1))
			machines = append(machines, id)
			if id != missing {
				startAgent(t, Client{Port: port, Credentials: authority.IssueMachine(id), Timeout: time.Minute}, block.GetEndpoint(int(id)+1, port), &leaderHandshakes)
			}
		}
		leader := Client{Port: port, Credentials: authority.IssueNode(1), Timeout: time.Minute}
		for id, report := range leader.SurveyRegion(t.Context(), regiontest.CompilePlan(t, declared), machines) {
			if isMissing := region.MachineID(id) == missing; (report.Error != "") != isMissing || (report.Version != report.Name) != isMissing {
				t.Errorf("without m%d, the report of m%d is %+v", missing, id, report)
			}
		}
		if actual := leaderHandshakes.Load(); actual != expectedHandshakes {
			t.Errorf("without m%d, the leader made %d handshakes, expected %d", missing, actual, expectedHandshakes)
		}
	}
}

// startAgent serves the two routes of a survey, and reports its name as its version.
func startAgent(t *testing.T, self Client, endpoint netip.AddrPort, leaderHandshakes *atomic.Int32) {
	mux, logger := http.NewServeMux(), slog.New(slog.DiscardHandler)
	mux.Handle("GET /v1/host", httpapi.Handler(func(*http.Request) (any, *client.Error) {
		return client.HostReport{Version: self.Credentials.Identity().Name}, nil
	}))
	mux.Handle("POST /v1/survey", httpapi.Handler(func(request *http.Request) (any, *client.Error) {
		var targets []Target
		failure := httpapi.DecodeBody(request, &targets)
		return self.SurveyAgents(request.Context(), targets), failure
	}))
	server := transport.NewHTTPSServer(transport.Config{Credentials: self.Credentials, CheckPeer: func(peer pki.Identity) error {
		if peer.Role == pki.RoleLedger {
			leaderHandshakes.Add(1)
		}
		return nil
	}}, mux, logger)
	listener, err := transport.Listen(t.Context(), nil, endpoint, logger)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { server.Close() })
}
