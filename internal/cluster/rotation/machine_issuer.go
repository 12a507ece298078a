package rotation

import (
	"encoding/json"
	"fmt"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/pki"
)

// CheckMachineIssuer fails if the cluster would refuse the certificates of issuer, now or after the rotation in progress.
func CheckMachineIssuer(issuer *pki.Authority, encodedCluster []byte, list client.CertificateList) error {
	var cluster datadir.Cluster
	if err := json.Unmarshal(encodedCluster, &cluster); err != nil {
		return fmt.Errorf("%s: %w", datadir.ClusterFile, err)
	}
	sample, err := issuer.IssueCredentials(pki.NewAgentIdentity("", 0))
	if err != nil {
		return err
	}
	self := *sample.Self().Issuer
	if sample.Fingerprint() != cluster.Fingerprint {
		return fmt.Errorf("%s belongs to cluster %s, expected %s", self.FormatHolder(), sample.Fingerprint(), cluster.Fingerprint)
	}
	if slices.Index(list.Authorities, self.Authority) != len(list.Authorities)-1 {
		return fmt.Errorf("%s is from the CA %q, which has a successor; run lumen certificate issue %[1]s with that", self.FormatHolder(), self.Authority)
	}
	applyRevocations(sample, list)
	return sample.CheckRevocation(self)
}
