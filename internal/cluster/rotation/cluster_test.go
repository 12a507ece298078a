package rotation

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/cluster/membership"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
)

const manifestTemplate = `version: 1
region: test
orchestrator: {nodes: [{name: ledger, address: @1}]}
domains: [{name: site, budget_watts: 10}]
machines: [{name: m1, address: @2, domain: site}, {name: m2, address: @3, domain: site}]
services: [{name: db, machines: [m1], command: [db]}]
`

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testCluster serves the real certificate routes of each host. A mock ledger applies each change to all hosts at once.
type testCluster struct {
	datadir.Layout
	t        *testing.T
	operator *client.Operator
	hosts    map[string]*testHost // by holder

	mutex sync.Mutex
	trust pki.Trust
}

type testHost struct {
	client.Host
	directory *datadir.Directory
	store     *membership.TrustStore
	server    *http.Server
}

func createCluster(t *testing.T) *testCluster {
	path := filepath.Join(t.TempDir(), "region.yaml")
	prefix := strings.TrimSuffix(testsupport.NewLoopbackBlock(t).GetAddress(0).String(), "0")
	c := &testCluster{t: t, hosts: map[string]*testHost{}}
	c.expectResult("", os.WriteFile(path, []byte(strings.ReplaceAll(manifestTemplate, "@", prefix)), 0o600))
	declared := requireValue(manifest.Load(path))
	c.Layout = requireValue(datadir.Create(filepath.Dir(path), declared, plan.Compile(declared)))
	return c
}

func startCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := createCluster(t)
	c.operator = c.openOperator("")
	for _, path := range []string{c.GetNodeDirectory("ledger"), c.GetMachineDirectory("m1"), c.GetMachineDirectory("m2")} {
		c.startHost(path)
	}
	return c
}

func (c *testCluster) startHost(path string) {
	logger, mux := slog.New(slog.DiscardHandler), http.NewServeMux()
	directory := requireValue(datadir.Open(path))
	endpoint := netip.AddrPortFrom(directory.Config.Address, c.Cluster.AnnouncementPort)
	if directory.Config.Identity.Role == pki.RoleLedger {
		endpoint = c.Cluster.Nodes[0].OperatorEndpoint
		mux.Handle("/", httpapi.Handler(c.handleLedgerRequest))
	}
	host := &testHost{Host: NewHost(directory.Config.Identity, endpoint), directory: directory, store: membership.OpenTrustStore(directory, logger)}
	host.store.RegisterCertificateHandlers(mux)
	host.server = transport.NewHTTPSServer(transport.Config{Credentials: directory.Credentials, CheckPeer: pki.AllowRoles(pki.RoleOperator)}, mux, logger)
	listener := requireValue(transport.Listen(c.t.Context(), nil, endpoint, logger))
	go func() { _, _ = host.server.ServeTLS(listener, "", ""), listener.Close() }()
	c.t.Cleanup(func() { host.server.Close() })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hosts[host.Holder] = host
}

func (c *testCluster) handleLedgerRequest(request *http.Request) (any, *client.Error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case request.Method == http.MethodPost:
		return c.applyChange(request)
	case request.URL.Path == "/v1/status":
		return client.Status{Leader: "ledger", Nodes: []client.NodeStatus{{Name: "ledger", Term: 1}}}, nil
	case strings.HasSuffix(request.URL.Path, "/hosts"):
		var list client.HostList
		for _, host := range c.hosts {
			list.Hosts = append(list.Hosts, host.Host)
		}
		return list, nil
	}
	list := client.CertificateList{Authorities: c.hosts["node/ledger"].directory.Credentials.Roots().Names()}
	for _, revoked := range c.trust.Revocations {
		list.Revocations = append(list.Revocations, client.Revocation{Holder: revoked.FormatHolder(), ID: revoked.ID, IssuedBefore: uint64(revoked.IssuedBefore)})
	}
	return list, nil
}

func (c *testCluster) applyChange(request *http.Request) (any, *client.Error) {
	var change client.CertificateChange
	failure := httpapi.DecodeBody(request, &change)
	c.trust.Index, c.trust.RootsPEM = c.trust.Index+1, change.RootsPEM
	if change.Action == client.ActionRevoke {
		revoked := client.Host{Holder: change.Holder}
		if host := c.hosts[change.Holder]; host != nil {
			revoked = host.Host
		}
		issuedBefore := cmp.Or(region.LedgerIndex(change.IssuedBefore), c.trust.Index)
		c.trust.Revocations = append(c.trust.Revocations, pki.Revocation{Identity: GetIdentity(revoked), IssuedBefore: issuedBefore})
	}
	for _, host := range c.hosts {
		if err := host.store.Adopt(c.trust); err != nil {
			c.t.Logf("%s is locked out: %v", host.Holder, err)
		}
	}
	return client.Receipt{LedgerIndex: uint64(c.trust.Index)}, failure
}

func (c *testCluster) getPath(name string) string { return filepath.Join(c.Root, name) }

func (c *testCluster) openOperator(name string) *client.Operator {
	operator := requireValue(client.NewOperator(datadir.Layout{Root: c.getPath(name)}.GetOperatorConfigPath()))
	c.t.Cleanup(operator.Close)
	return operator
}

func (c *testCluster) openAuthority(name string) *Issuer {
	return requireValue(NewIssuer(c.t.Context(), c.operator, c.getPath(name), "test"))
}

func (c *testCluster) issueCredentials(authorityName, holder, outputName string) error {
	_, err := Issue(c.t.Context(), c.operator, c.getPath(authorityName), "test", requireValue(pki.ParseHolder(holder)), c.getPath(outputName))
	return err
}

func (c *testCluster) revokeHolder(holder string) {
	c.expectResult("", CommitAndAnnounce(c.t.Context(), c.operator, client.CertificateChange{Action: client.ActionRevoke, Holder: holder}))
}

// readCertificate returns what the host would present after a reboot.
func (c *testCluster) readCertificate(holder string) pki.Peer {
	return requireValue(pki.LoadCredentials(c.hosts[holder].directory.Path)).Self()
}

func (c *testCluster) checkRevocation(peer pki.Peer) error {
	return c.hosts["node/ledger"].directory.Credentials.CheckRevocation(peer)
}

// expectResult requires an error that contains expected, or success if expected is empty.
func (c *testCluster) expectResult(expected string, err error) {
	c.t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		c.t.Fatalf("error = %v, expected %q", err, expected)
	}
}
