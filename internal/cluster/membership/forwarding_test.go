package membership

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestForwardedAnnouncementNeedsTheSignaturesOfANodeAndOfEachRecipient(t *testing.T) {
	const port, faultyMachine = 7490, 3
	authority, block, logger := testsupport.NewAuthority(t), testsupport.NewLoopbackBlock(t), slog.New(slog.DiscardHandler)
	body, machines := "domains: [{name: d, budget_watts: 9}]\nservices: [{name: a, machines: [m0]}]\nmachines:\n", []region.MachineID{0, 1, 2, faultyMachine}
	var stores []*Store
	for _, id := range machines {
		address := block.GetAddress(int(id) + 1)
		body += fmt.Sprintf("  - {name: m%d, address: %s, domain: d}\n", id, address)
		directory := &datadir.Directory{Path: t.TempDir(), Credentials: authority.IssueMachine(id), Config: datadir.Config{
			Address: address, Cluster: datadir.Cluster{Nodes: []datadir.Node{{ID: 1}}},
		}}
		mux := http.NewServeMux()
		stores = append(stores, OpenStore(directory, logger))
		if id != faultyMachine {
			Forwarder{Members: stores[id], Peers: agentclient.Client{Port: port, Credentials: directory.Credentials}}.RegisterHandlers(mux)
		} else {
			mux.Handle("/", httpapi.Handler(func(request *http.Request) (any, *client.Error) {
				var signed pki.Statement
				failure := httpapi.DecodeBody(request, &signed)
				receipt, _ := authority.IssueMachine(0).SignStatement(receiptPurpose, signed.Signature)
				return receipt, failure
			}))
		}
		listener, err := transport.Listen(t.Context(), nil, block.GetEndpoint(int(id)+1, port), logger)
		if err != nil {
			t.Fatal(err)
		}
		server := transport.NewHTTPSServer(transport.Config{Credentials: directory.Credentials, CheckPeer: func(pki.Identity) error { return nil }}, mux, logger)
		go func() { _ = server.ServeTLS(listener, "", "") }()
		defer server.Close()
	}
	compiled := regiontest.CompilePlan(t, body)
	announced := announcement{Membership: &client.Membership{HighestNodeID: 2, Members: []client.Member{{ID: 2, AgentEndpoint: block.GetEndpoint(9, 7401)}}}}

	peer := agentclient.Client{Port: port, Credentials: authority.IssueMachine(0)}
	content, _ := json.Marshal(announced)
	byAgent, _ := peer.Credentials.SignStatement(announcementPurpose, content)
	altered, _ := authority.IssueNode(1).SignStatement(announcementPurpose, []byte("{}"))
	altered.Content = content
	ofOtherCluster, _ := testsupport.NewAuthority(t).IssueNode(1).SignStatement(announcementPurpose, content)
	for name, statement := range map[string]pki.Statement{"by an agent": byAgent, "altered": altered, "of another cluster": ofOtherCluster} {
		encoded, _ := json.Marshal(statement)
		err := peer.Call(t.Context(), agentclient.Locate(compiled, 1), http.MethodPut, AnnouncementPath, encoded, new(pki.Statement))
		if stored, _ := stores[1].Get(); err == nil || stored.HighestNodeID == 2 {
			t.Errorf("announcement %s: error %v and membership %+v, expected a refusal", name, err, stored)
		}
	}

	actual, err := forwardAnnouncement(t.Context(), agentclient.Client{Port: port, Credentials: authority.IssueNode(2)}, compiled, announced, machines)
	if expected := machines[:faultyMachine]; err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("informed machines = %v with error %v, expected %v", actual, err, expected)
	}
	for _, id := range actual {
		if stored, _ := stores[id].Get(); stored.HighestNodeID != 2 {
			t.Errorf("membership of machine %d = %+v, expected the announced one", id, stored)
		}
	}
}
