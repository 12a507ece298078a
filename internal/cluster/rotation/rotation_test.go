package rotation

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/testsupport"
)

func (c *testCluster) finishRotation(authorityName string) error {
	_, err := c.openAuthority(authorityName).FinishRotation(c.t.Context(), false)
	return err
}

func (c *testCluster) readClusterFile() []byte {
	return requireValue(os.ReadFile(filepath.Join(c.GetNodeDirectory("ledger"), datadir.ClusterFile)))
}

func (c *testCluster) createMachineIssuer(authorityName, outputName string) *pki.Authority {
	c.expectResult("", c.issueCredentials(authorityName, "issuer/sync", outputName))
	return requireValue(datadir.LoadSigner(c.getPath(outputName)))
}

func TestRotateHostRevokesTheEarlierKeyAndGivesNoneToARevokedHost(t *testing.T) {
	c := startCluster(t)
	earlier := c.readCertificate("machine/m1")
	c.expectResult("", c.openAuthority("ca").RotateHost(t.Context(), "machine/M1"))
	c.expectResult("is revoked", c.checkRevocation(earlier))
	c.expectResult("", c.checkRevocation(c.readCertificate("machine/m1")))

	c.revokeHolder("machine/m2")
	c.expectResult("is revoked", c.openAuthority("ca").RotateHost(t.Context(), "machine/m2"))
	c.expectResult("is revoked", c.checkRevocation(c.readCertificate("machine/m2")))
	c.expectResult("is no machine/NAME", c.openAuthority("ca").RotateHost(t.Context(), "machine/m3"))
}

func TestRotationRetiresTheAuthorityOnlyWhenNobodyIsLockedOutOrItIsForced(t *testing.T) {
	c := startCluster(t)
	_, err := NewIssuer(t.Context(), c.operator, createCluster(t).GetAuthorityDirectory(), "test")
	c.expectResult("belongs to another cluster", err)
	for _, step := range [][2]string{{"nodes", "holds no successor"}, {"ca-2", ""}, {"ca-2", ""}, {"ca-3", "is in progress"}} {
		c.expectResult(step[1], c.openAuthority("ca").BeginRotation(t.Context(), c.getPath(step[0])))
	}
	c.expectResult("would stop working", c.finishRotation("ca-2"))
	c.expectResult("", c.issueCredentials("ca-2", "user/second", "second"))
	c.operator = c.openOperator("second")

	c.hosts["machine/m2"].server.Close()
	c.expectResult("machines failed (1)", c.finishRotation("ca-2"))
	if actual := c.readCertificate("machine/m1"); actual.IssueIndex != 0 {
		t.Errorf("m1 has %+v, expected its first certificate until m2 trusts the new CA", actual)
	}
	c.expectResult("machine/m2", errors.Join(requireValue(c.openAuthority("ca-2").FinishRotation(t.Context(), true))...))
	c.expectResult("", c.checkRevocation(c.readCertificate("machine/m1")))
	c.expectResult("is revoked with its CA", c.checkRevocation(c.readCertificate("machine/m2")))
	c.expectResult("is retired", c.issueCredentials("ca", "user/third", "third"))
}

func TestNodeKeepsTheFormerAuthorityWhileAHostIsSilent(t *testing.T) {
	c := startCluster(t)
	c.expectResult("", c.openAuthority("ca").BeginRotation(t.Context(), c.getPath("ca-2")))
	c.hosts["machine/m2"].server.Close()
	c.expectResult("would be locked out", c.openAuthority("ca-2").RotateHost(t.Context(), "node/ledger"))
	c.expectResult("", c.openAuthority("ca").RotateHost(t.Context(), "node/ledger"))
	c.expectResult("", c.openAuthority("ca-2").RotateHost(t.Context(), "machine/m1"))
}

func TestMachineIssuerMustBeOfTheNewestAuthorityAndUnrevoked(t *testing.T) {
	c := startCluster(t)
	checkIssuer := func(issuer *pki.Authority, cluster *testCluster) error {
		return CheckMachineIssuer(issuer, cluster.readClusterFile(), requireValue(c.operator.ListCertificates(t.Context())))
	}
	first := c.createMachineIssuer("ca", "first")
	c.expectResult("", checkIssuer(first, c))
	c.expectResult("belongs to cluster", checkIssuer(first, createCluster(t)))
	for _, holder := range []string{"user/second", "node/ledger", "issuer/second"} {
		c.expectResult("is a machine issuer", c.issueCredentials("first", holder, "refused"))
	}
	c.revokeHolder("issuer/sync")
	second := c.createMachineIssuer("ca", "second")
	c.expectResult("is revoked", checkIssuer(first, c))
	c.expectResult("", checkIssuer(second, c))
	c.expectResult("", c.openAuthority("ca").BeginRotation(t.Context(), c.getPath("ca-2")))
	c.expectResult("has a successor", checkIssuer(second, c))
	c.expectResult("", checkIssuer(c.createMachineIssuer("ca-2", "third"), c))
}

func TestFinishWithoutRotationMakesMachinesIndependentOfTheirIssuer(t *testing.T) {
	c := startCluster(t)
	host := c.hosts["machine/m2"]
	writer := datadir.MachineWriter{
		Authority: c.createMachineIssuer("ca", "issuer"), Files: client.NodeFiles{Cluster: c.readClusterFile()},
		Membership: c.Cluster.GetInitialMembership(), Hosts: []client.Host{host.Host},
	}
	c.expectResult("", errors.Join(host.server.Close(), os.RemoveAll(host.directory.Path), writer.WriteMachines(c.GetMachineDirectory(""), []string{"m2"})))
	c.startHost(host.directory.Path)
	delegated := c.readCertificate("machine/m2")
	c.expectResult("", c.finishRotation("ca"))
	c.revokeHolder("issuer/sync")
	c.expectResult("is revoked with issuer/sync", c.checkRevocation(delegated))
	c.expectResult("", c.checkRevocation(c.readCertificate("machine/m2")))
}

func TestKnownMachineIssuerCanSignForAMachineOfTheAuthority(t *testing.T) {
	c := startCluster(t)
	issued := requireValue(c.createMachineIssuer("ca", "issuer").IssueCredentials(c.readCertificate("machine/m1").Identity))
	testsupport.ExpectKnownIssue(t, c.checkRevocation(issued.Self()) == nil, "an issuer's certificate is valid for a machine that it did not provision")
}
