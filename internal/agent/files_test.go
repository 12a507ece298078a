package agent

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/testsupport"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// An agent that accepts a plan asks for its launch fields next. One that refuses it asks for a plan again.
func TestReplacedPlanMustDescendFromTheEarlierOne(t *testing.T) {
	const database, web = "{name: db, machines: [m1]}", "{name: web, machines: [m1]}"
	authority, earlier := testsupport.NewAuthority(t), regiontest.CompilePlan(t, regiontest.TwoMachines+"services: ["+database+"]")
	for services, expected := range map[string]lumenpb.FetchRequest_File{
		database + ", " + web: lumenpb.FetchRequest_LAUNCHES, web + ", " + database: lumenpb.FetchRequest_PLAN,
	} {
		later := regiontest.CompilePlan(t, regiontest.TwoMachines+"services: ["+services+"]")
		later.Revision.ChangeCount++
		ctx, cancel := context.WithCancel(t.Context())
		var requestCount, secondFile atomic.Int32
		server := transport.NewGRPCServer(transport.Config{Credentials: authority.IssueNode(1), CheckPeer: pki.AllowRoles(pki.RoleAgent)})
		link.RegisterFiles(server, func(_ context.Context, request *lumenpb.FetchRequest) ([]byte, error) {
			if requestCount.Add(1) == 2 {
				secondFile.Store(int32(request.File))
				cancel()
			}
			return later.Encode(), nil
		}, 2)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)

		p := &process{directory: &datadir.Directory{}}
		p.Logger, p.directory.Config.Identity = slog.New(slog.DiscardHandler), pki.NewAgentIdentity("m1", 0)
		node := link.Upstream{
			Endpoint: netip.MustParseAddrPort(listener.Addr().String()),
			Config:   transport.Config{Credentials: authority.IssueMachine(0), CheckPeer: pki.AllowRoles(pki.RoleLedger)},
		}
		_, err = p.replaceFiles(ctx, func() []link.Upstream { return []link.Upstream{node} }, earlier)
		if actual := lumenpb.FetchRequest_File(secondFile.Load()); actual != expected {
			t.Errorf("services [%s]: the second request is for %s, expected %s; replaceFiles() = %v", services, actual, expected, err)
		}
	}
}
