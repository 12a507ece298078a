package membership

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestStoreAcceptsOnlyNewerMembershipFromUnremovedNode(t *testing.T) {
	const port = 7490
	authority, block, machines := testsupport.NewAuthority(t), testsupport.NewLoopbackBlock(t), []region.MachineID{0}
	directory := &datadir.Directory{Path: t.TempDir(), Credentials: authority.IssueMachine(0), Config: datadir.Config{
		Address: block.GetAddress(1), Cluster: datadir.Cluster{AnnouncementPort: port, Nodes: []datadir.Node{{ID: 1}}},
	}}
	logger, mux := slog.New(slog.DiscardHandler), http.NewServeMux()
	store := OpenStore(directory, logger)
	store.RegisterHandlers(mux)
	listener, err := transport.Listen(t.Context(), nil, block.GetEndpoint(1, port), logger)
	if err != nil {
		t.Fatal(err)
	}
	server := transport.NewHTTPSServer(transport.Config{Credentials: directory.Credentials, CheckPeer: func(pki.Identity) error { return nil }}, mux, logger)
	go func() { _ = server.ServeTLS(listener, "", "") }()
	defer server.Close()

	compiled := &plan.Plan{Machines: make([]plan.Machine, 1)}
	compiled.Machines[0].Address = directory.Config.Address
	buildCaller := func(credentials *pki.Credentials) Caller {
		return Caller{Plan: compiled, Port: port, Credentials: credentials}
	}
	testsupport.WaitUntil(t, time.Minute, func() bool {
		return len(buildCaller(authority.IssueOperator()).Survey(t.Context(), machines).AnsweringMachines) == 1
	})
	for _, step := range []struct {
		name          string
		sender        *pki.Credentials
		highestNodeID uint64
		ids           []uint64
		expectsChange bool
	}{
		{"addition", authority.IssueNode(1), 2, []uint64{1, 2}, true},
		{"removal", authority.IssueNode(2), 2, []uint64{2}, true},
		{"delayed addition", authority.IssueNode(2), 2, []uint64{1, 2}, false},
		{"removed sender", authority.IssueNode(1), 3, []uint64{1, 3}, false},
		{"operator", authority.IssueOperator(), 3, []uint64{3}, false},
		{"agent", authority.IssueMachine(1), 3, []uint64{3}, false},
		{"no members", authority.IssueNode(2), 3, nil, false},
		{"recovered cluster", authority.IssueNode(10_001), 10_001, []uint64{10_001}, true},
	} {
		announced := client.Membership{HighestNodeID: step.highestNodeID, Members: column.Map(step.ids, func(id uint64) client.Member {
			return client.Member{ID: id, AgentEndpoint: block.GetEndpoint(2, 7401)}
		})}
		previous, _ := store.Get()
		if err := (&Announcer{Caller: buildCaller(step.sender)}).Announce(t.Context(), announced, nil, machines); err != nil {
			t.Fatal(err)
		}
		if actual, err := directory.ReadMembership(); err != nil || previous.IsNewerThan(actual) || actual.IsNewerThan(previous) != step.expectsChange {
			t.Errorf("%s: the stored membership went from %+v to %+v, %v; expected a change: %t", step.name, previous, actual, err, step.expectsChange)
		}
	}
}
