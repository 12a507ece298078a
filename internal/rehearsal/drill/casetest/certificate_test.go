package casetest

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// issueCertificate runs lumen certificate issue as the user of userDirectory, and returns its output directory.
func issueCertificate(t *testing.T, userDirectory, authorityDirectory string, arguments ...string) string {
	t.Helper()
	output := filepath.Join(t.TempDir(), "issued")
	runAsUser(t, userDirectory, 0, append([]string{"certificate", "issue", "--ca", authorityDirectory, "--output", output, "--reason", "test"}, arguments...)...)
	return output
}

func copyCredentials(t *testing.T, source, destination string) {
	for _, name := range []string{pki.CAFile, pki.CertificateFile, pki.KeyFile} {
		requireNoError(t, os.RemoveAll(filepath.Join(destination, name))) // it may be a hard link
		requireNoError(t, os.WriteFile(filepath.Join(destination, name), []byte(readText(source, name)), 0o600))
	}
}

func listOperatorEndpoints(cluster *drilltest.Cluster) []netip.AddrPort {
	endpoints := []netip.AddrPort{getAgentEndpoint(cluster, "m1"), getAgentEndpoint(cluster, "m2")}
	for _, node := range cluster.GetLayout().Cluster.Nodes {
		endpoints = append(endpoints, node.OperatorEndpoint)
	}
	return endpoints
}

// expectRefusal checks that each endpoint refuses one user as soon as it accepts another.
func expectRefusal(t *testing.T, cluster *drilltest.Cluster, endpoints []netip.AddrPort, refusedUser, acceptedUser string) {
	t.Helper()
	for _, endpoint := range endpoints {
		cluster.WaitUntil(func() bool {
			return strings.HasPrefix(callRoute(t, acceptedUser+"/operator", endpoint, "GET /-/healthy"), "200")
		})
		expectSubstrings(t, endpoint.String()+" "+callRoute(t, refusedUser+"/operator", endpoint, "GET /-/healthy"), " error: ")
	}
}

// revokeNewUser returns the directory of a user whose revocation every host stores.
func revokeNewUser(t *testing.T, cluster *drilltest.Cluster) string {
	layout := cluster.GetLayout()
	user := issueCertificate(t, layout.Root, layout.GetAuthorityDirectory(), "user/former", "--role", "operator")
	runAsUser(t, user, 0, "certificate", "list")
	runAsUser(t, layout.Root, 0, "certificate", "revoke", "user/former", "--reason", "lost laptop")
	for _, directory := range listDirectories(t, cluster) {
		cluster.WaitUntil(func() bool { return strings.Contains(readText(directory, datadir.RevocationsFile), "former") })
	}
	return user
}

func TestEachRouteAdmitsOnlyItsRoles(t *testing.T) {
	t.Parallel()
	cluster := startReadyCluster(t)
	layout := cluster.GetLayout()
	viewer := issueCertificate(t, layout.Root, layout.GetAuthorityDirectory(), "user/viewer", "--offline")
	runAsUser(t, viewer, 0, "logs", "store/0")
	expectSubstrings(t, runAsUser(t, viewer, 2, "pause", "--reason", "test"), `"viewer" has the role read-only`)
	for directory, routes := range map[string][]string{
		viewer + "/operator":             {"PUT /v1/host/certificate", "PUT /v1/trust", "PUT /v1/membership", "POST /v1/survey"},
		layout.GetOperatorDirectory():    {"PUT /v1/trust", "PUT /v1/membership", "POST /v1/survey"},
		layout.GetMachineDirectory("m2"): {"GET /v1/instances/0", "GET /v1/instances/0/logs", "GET /v1/membership", "PUT /v1/trust", "POST /v1/survey"},
	} {
		expectSubstrings(t, callRoute(t, directory, getAgentEndpoint(cluster, "m1"), "GET /v1/host"), "200 OK")
		for _, route := range routes {
			expectSubstrings(t, directory+" "+route+": "+callRoute(t, directory, getAgentEndpoint(cluster, "m1"), route), "403 Forbidden")
		}
	}
	for holder, expected := range map[string]string{
		"user/operator": "the certificate that made the request", "node/ledger-1": "lumen member remove", "machine/m9": "is no machine/NAME", "m1": "is not user/NAME",
	} {
		expectSubstrings(t, runAsUser(t, layout.Root, 2, "certificate", "revoke", holder, "--reason", "test"), expected)
	}
	_, err := cluster.GetOperator().ChangeCertificates(t.Context(), client.CertificateChange{
		Action: client.ActionSetAuthorities, Reason: "test", RootsPEM: readText(layout.GetOperatorDirectory(), pki.CAFile),
	})
	if err == nil || !strings.Contains(err.Error(), "has not shown the key") {
		t.Errorf("set_authorities without the CA's key = %v, expected a refusal", err)
	}
}

func TestRevocationEndsStreamsAndHoldsWithoutLedger(t *testing.T) {
	t.Parallel()
	cluster := startReadyCluster(t)
	layout := cluster.GetLayout()
	former := revokeNewUser(t, cluster)
	expectSubstrings(t, runAsUser(t, layout.Root, 0, "events"), "revoke", "user/former", "lost laptop")

	// Without a quorum, only their own disks tell ledger-1 and the agents.
	restoreQuorum := cluster.BeginNodeFault(scenario.KillMajority, 2, 3)
	cluster.BeginNodeFault(scenario.KillLeader, 1)()
	cluster.BeginMachineFault(scenario.PowerCut, "m1", "m2")()
	expectRefusal(t, cluster, listOperatorEndpoints(cluster)[:3], former, layout.Root)
	restoreQuorum()
	cluster.WaitForEvent("client/0", history.ProcessReady, 2)
	waitForReadyCount(cluster, 2)
	runAsUser(t, issueCertificate(t, layout.Root, layout.GetAuthorityDirectory(), "user/former"), 0, "certificate", "list")

	runAsUser(t, layout.Root, 0, "certificate", "revoke", "machine/m2", "--reason", "stolen disk")
	waitForProgress(cluster, func(progress *client.Progress) bool {
		return progress.Machines.Suspended == 1 && progress.Instances.Ready == 1
	})
	expectSubstrings(t, runAsUser(t, layout.Root, 2, "certificate", "rotate", "machine/m2", "--ca", layout.GetAuthorityDirectory(), "--reason", "test"), "is revoked")

	issued := issueCertificate(t, layout.Root, layout.GetAuthorityDirectory(), "machine/m2")
	restartAgent := cluster.BeginMachineFault(scenario.KillAgent, "m2")
	copyCredentials(t, issued, layout.GetMachineDirectory("m2"))
	requireNoError(t, truncateFile(filepath.Join(layout.GetMachineDirectory("m2"), datadir.RevocationsFile)))
	restartAgent()
	waitForReadyCount(cluster, 2)
	cluster.WaitUntil(func() bool {
		return strings.Contains(readText(layout.GetMachineDirectory("m2"), datadir.RevocationsFile), "former")
	})
	expectEventCount(t, cluster, "client/0", history.ProcessStart, 2)
}

func TestRotationOfEveryKeyAndTheCACausesNoOutage(t *testing.T) {
	t.Parallel()
	cluster := startReadyCluster(t)
	layout, nextAuthority := cluster.GetLayout(), filepath.Join(t.TempDir(), "ca")
	runWithAuthority := func(user string, expectedStatus int, authority, commandLine string) string {
		return runAsUser(t, user, expectedStatus, append(strings.Fields("certificate "+commandLine), "--ca", authority, "--reason", "test")...)
	}
	cluster.GetProgress() // flushes the events
	suspensionCount := len(cluster.ListEvents(history.MachineSuspended))
	earlier := t.TempDir()
	copyCredentials(t, layout.GetMachineDirectory("m2"), earlier)
	for _, holder := range []string{"machine/m1", "machine/m2", "node/ledger-1", "node/ledger-2", "node/ledger-3"} {
		runWithAuthority(layout.Root, 0, layout.GetAuthorityDirectory(), "rotate "+holder)
	}
	expectSubstrings(t, callRoute(t, earlier, getAgentEndpoint(cluster, "m1"), "GET /v1/host"), "error: ")

	for range 2 {
		runWithAuthority(layout.Root, 0, layout.GetAuthorityDirectory(), "rotate-ca begin --output "+nextAuthority)
	}
	expectSubstrings(t, runWithAuthority(layout.Root, 2, layout.GetAuthorityDirectory(), "rotate-ca begin --output "+nextAuthority+"2"), "is in progress")
	expectSubstrings(t, runWithAuthority(layout.Root, 2, nextAuthority, "rotate-ca finish"), "would stop working")
	user := issueCertificate(t, layout.Root, nextAuthority, "user/next", "--role", "operator")
	runWithAuthority(user, 0, nextAuthority, "rotate-ca finish")
	expectSubstrings(t, runWithAuthority(user, 2, layout.GetAuthorityDirectory(), "rotate machine/m1"), "is retired")

	time.Sleep(coordinator.DefaultMachineTimeout + time.Second) // a stream that stayed closed would now show
	expectSubstrings(t, runAsUser(t, user, 0, "status", "--json"), `"state": "serving"`)
	cluster.GetProgress()
	if len(cluster.ListEvents(history.MachineSuspended)) != suspensionCount {
		t.Errorf("the rotations suspended machines: %+v", cluster.ListEvents(history.MachineSuspended)[suspensionCount:])
	}
	expectEventCount(t, cluster, "client/0", history.ProcessStart, 1)

	// With the new CA in its ca.pem, only the servers can refuse the first operator.
	requireNoError(t, os.WriteFile(filepath.Join(layout.GetOperatorDirectory(), pki.CAFile), []byte(readText(user, "operator", pki.CAFile)), 0o600))
	cutRegionPower(cluster)()
	expectStartAfterReady(t, cluster, "client/0", "store/0", 2)
	expectRefusal(t, cluster, listOperatorEndpoints(cluster), layout.Root, user)
}

func TestRotationOfCAWaitsForDarkMachineUnlessForced(t *testing.T) {
	t.Parallel()
	cluster := startReadyCluster(t)
	layout, nextAuthority := cluster.GetLayout(), filepath.Join(t.TempDir(), "ca")
	restorePower := cluster.BeginMachineFault(scenario.PowerCut, "m2")
	runAsUser(t, layout.Root, 0, "certificate", "rotate-ca", "begin", "--ca", layout.GetAuthorityDirectory(), "--output", nextAuthority, "--reason", "test")
	user := issueCertificate(t, layout.Root, nextAuthority, "user/next", "--role", "operator")
	finish := []string{"certificate", "rotate-ca", "finish", "--ca", nextAuthority, "--reason", "test"}
	expectSubstrings(t, runAsUser(t, user, 2, finish...), "machine/m2", "both CAs stay trusted")
	expectSubstrings(t, runAsUser(t, user, 0, append(finish, "--force")...), "locked out: machine/m2")

	copyCredentials(t, issueCertificate(t, user, nextAuthority, "machine/m2"), layout.GetMachineDirectory("m2"))
	restorePower()
	cluster.WaitForEvent("client/0", history.ProcessReady, 2)
}
