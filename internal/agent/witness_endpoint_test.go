package agent

import (
	"net/netip"
	"testing"

	"lumen.example/lumen.git/internal/cluster/datadir"
)

func TestWitnessListensAtThePresentAddressOfItsMachine(t *testing.T) {
	p := &process{directory: &datadir.Directory{Path: t.TempDir()}}
	p.directory.Config.Address = netip.MustParseAddr("127.0.1.2")
	if err := p.directory.WriteWitnessEndpoint(netip.MustParseAddrPort("127.0.2.2:7421")); err != nil {
		t.Fatal(err)
	}
	if err := p.loadWitnessEndpoint(); err != nil || p.witness.endpoint.String() != "127.0.1.2:7421" {
		t.Errorf("endpoint = %s, error = %v; expected 127.0.1.2:7421", p.witness.endpoint, err)
	}
}
