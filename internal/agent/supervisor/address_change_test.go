package supervisor

import (
	"net"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

// P5
func TestInstanceWithAFormerAddressIsReadyOnlyOnceItListensAtThePresentOne(t *testing.T) {
	endpoint, spec := testsupport.NewLoopbackBlock(t).GetEndpoint(2, 5432), newShellSpec(readyScript)
	spec.Port = endpoint.Port()
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.settings.Address = endpoint.Addr()
	m.reopenExpecting(region.PhaseUnready)
	waitUntil(t, "a failed probe", func() bool {
		err := m.GetDiagnosis(firstGrant.Instance).ProbeFailure
		return err != nil && strings.Contains(err.Error(), "127.0.0.1")
	})
	m.expectPhases()
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(endpoint))
	requireSuccess(t, err)
	defer listener.Close()
	m.expectPhases(region.PhaseRunning)
}
