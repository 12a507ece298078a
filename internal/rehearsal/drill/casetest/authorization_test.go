package casetest

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/testsupport"
)

var allowServers = pki.AllowRoles(pki.RoleLedger, pki.RoleAgent)

func loadClientConfig(t *testing.T, directory string) *tls.Config {
	loaded, err := pki.LoadCredentials(directory)
	requireNoError(t, err)
	return loaded.NewClientConfig(allowServers)
}

func requestStatus(endpoint netip.AddrPort, config *tls.Config) (http.Header, error) {
	httpClient := http.Client{Timeout: drilltest.Timeout, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := httpClient.Get("https://" + endpoint.String() + "/v1/status")
	if err != nil {
		return nil, err
	}
	return response.Header, response.Body.Close()
}

// readServerPreface returns nil if the server begins HTTP/2. In TLS 1.3 a client learns of a refusal
// only at its first read.
func readServerPreface(endpoint netip.AddrPort, config *tls.Config) error {
	config.NextProtos = []string{"h2"}
	connection, err := tls.Dial("tcp", endpoint.String(), config)
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = connection.Read(make([]byte, 1))
	return err
}

func startReadyCluster(t *testing.T) *drilltest.Cluster {
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(storeAndClient), "", ""))
	waitForReadyCount(cluster, 2)
	return cluster
}

// connectAsAgent connects to the leader with the certificate of m1.
func connectAsAgent(t *testing.T, cluster *drilltest.Cluster) *grpc.ClientConn {
	leader, _ := cluster.WaitForLeader()
	config := loadClientConfig(t, cluster.GetLayout().GetMachineDirectory("m1"))
	connection, err := grpc.NewClient(cluster.GetLayout().Cluster.Nodes[leader-1].AgentEndpoint.String(),
		grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(config)))
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestEachEndpointAdmitsOnlyItsRole(t *testing.T) {
	t.Parallel()
	layout := startReadyCluster(t).GetLayout()
	clients := map[string]*tls.Config{
		"agent":    loadClientConfig(t, layout.GetMachineDirectory("m1")),
		"ledger":   loadClientConfig(t, layout.GetNodeDirectory("ledger-2")),
		"operator": loadClientConfig(t, layout.GetOperatorDirectory()),
	}
	clients["no certificate"] = clients["agent"].Clone()
	clients["no certificate"].Certificates = nil
	foreign := testsupport.NewAuthority(t)
	for _, issued := range []*pki.Credentials{foreign.IssueMachine(0), foreign.IssueNode(2), foreign.IssueOperator()} {
		config := clients["agent"].Clone() // it trusts the server, so only the server can refuse
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &issued.NewClientConfig(allowServers).Certificates[0], nil
		}
		clients["foreign "+issued.Identity().String()] = config
	}
	node := layout.Cluster.Nodes[0]
	for endpoint, admitted := range map[netip.AddrPort]string{
		node.RaftEndpoint: "ledger", layout.Cluster.Witnesses[0].Endpoint: "ledger", node.AgentEndpoint: "agent", node.OperatorEndpoint: "operator",
		netip.AddrPortFrom(layout.Cluster.Witnesses[0].Endpoint.Addr(), layout.Cluster.AnnouncementPort): "ledger operator agent", // TestEachRouteAdmitsOnlyItsRoles narrows this
	} {
		roles := strings.Fields(admitted)
		testsupport.WaitUntil(t, drilltest.Timeout, func() bool { return readServerPreface(endpoint, clients[roles[0]]) == nil })
		for name, config := range clients {
			if !slices.Contains(roles, name) {
				expectSubstrings(t, fmt.Sprintf("%s at %s: %v", name, endpoint, readServerPreface(endpoint, config)), "remote error: tls")
			}
		}
	}
}

func TestAgentCannotReportForAnotherMachine(t *testing.T) {
	t.Parallel()
	cluster := startReadyCluster(t)
	report := ledger.Report{Machine: cluster.FindMachine("m2"), Sequence: 1000, Instances: []region.InstanceState{{
		Grant: region.Grant{Instance: cluster.FindInstance("client/0"), Generation: cluster.WaitForEvent("client/0", history.ProcessStart, 1).Generation},
		Phase: region.PhaseExited,
	}}}
	for _, event := range cluster.ListEvents(history.RegistrationAccepted) {
		if event.Machine == report.Machine {
			report.Registration = event.LedgerIndex
		}
	}
	for _, request := range []protocol.Request{
		{NeedsReply: true, Heartbeats: []protocol.Heartbeat{{Report: report}}},
		{NeedsReply: true, Registrations: []ledger.Registration{{Machine: report.Machine, Previous: report.Registration, BootID: "other", Nonce: 1}}},
	} {
		leader, _ := cluster.WaitForLeader()
		stream := cluster.ConnectAsAgent("m1", leader)
		requireNoError(t, stream.Send(request.Encode()))
		expectSubstrings(t, fmt.Sprint(stream.Receive(&lumenpb.FeedUpdate{})), "may not speak for machine")
	}
	cluster.ExpectRecovery()
	expectEventCount(t, cluster, "client/0", history.GrantReceived, 1)
}

func TestAgentFetchesOnlyItsOwnCommands(t *testing.T) {
	t.Parallel()
	cluster := startReadyCluster(t)
	stream, err := lumenpb.NewFilesClient(connectAsAgent(t, cluster)).Fetch(t.Context(), &lumenpb.FetchRequest{File: lumenpb.FetchRequest_LAUNCHES})
	requireNoError(t, err)
	var encoded []byte
	for chunk, err := stream.Recv(); !errors.Is(err, io.EOF); chunk, err = stream.Recv() {
		requireNoError(t, err)
		encoded = append(encoded, chunk.Data...)
	}
	directory, err := datadir.Open(cluster.GetLayout().GetMachineDirectory("m1"))
	requireNoError(t, err)
	launches, err := directory.DecodeLaunches(encoded, cluster.GetPlan())
	requireNoError(t, err)
	if _, hasOwn := launches[cluster.FindService("store")]; !hasOwn || len(launches) != 1 {
		t.Errorf("launches = %v, expected only that of store", launches)
	}
}

func TestOperatorClientRefusesAgentAsLedgerNode(t *testing.T) {
	t.Parallel()
	cluster := startReadyCluster(t)
	cluster.BeginNodeFault(scenario.KillLeader, 1)
	agentCredentials, err := pki.LoadCredentials(cluster.GetLayout().GetMachineDirectory("m2")) // its ID is 1, like the node's
	requireNoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	listener, err := transport.Listen(t.Context(), nil, cluster.GetLayout().Cluster.Nodes[0].OperatorEndpoint, logger)
	requireNoError(t, err)
	server := transport.NewHTTPSServer(transport.Config{Credentials: agentCredentials, CheckPeer: pki.AllowRoles(pki.RoleOperator)},
		http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the operator client sent a request to an agent") }), logger)
	defer server.Close()
	go func() { _ = server.ServeTLS(listener, "", "") }()
	cluster.WaitUntil(func() bool {
		node := cluster.GetStatus().Nodes[0]
		return t.Failed() || node.Role == client.RoleUnreachable && strings.Contains(node.Problem, "expected a ledger node")
	})
}
