package supervisor

import (
	"net/netip"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

var podAddress = netip.MustParseAddr("127.30.0.1")

// P5
func TestGrantOfAPodClosesWhenAnotherHasItsAddress(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	caller, awaitRelease := newTestCaller(t)
	caller.Address = podAddress
	m.LaunchForCaller(firstGrant, caller)
	awaitRelease()
	m.ClaimAddress(caller.CallerRecord)
	m.createFile("ready")
	m.expectPhases(region.PhaseRunning)
	m.ClaimAddress(CallerRecord{ID: "web-0", Address: podAddress})
	m.expectPhases(region.PhaseRunning, region.PhaseExited)
}

// P5
func TestObservedCallerIsForgottenOnlyIfAnotherHasItsPodAddress(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	for address, expected := range map[netip.Addr]string{podAddress: "", netip.MustParseAddr("127.0.0.1"): "db-0"} {
		m.MatchCallers([]region.InstanceState{{}})
		m.NotePassedCaller(CallerRecord{Service: "db", ID: "db-0", Address: address})
		m.ClaimAddress(CallerRecord{ID: "web-0", Address: address})
		if actual := m.getObservedID(0); actual != expected {
			t.Errorf("address %v: caller ID = %q, expected %q", address, actual, expected)
		}
	}
}

func TestCallersShareAddressOnlyWithDisjointPorts(t *testing.T) {
	t.Parallel()
	m, _ := newGatedMachine(t)
	for port, expected := range map[uint16]string{0: "", 8080: "", 8081: "db-0"} {
		m.MatchCallers([]region.InstanceState{{}})
		m.NotePassedCaller(CallerRecord{Service: "db", ID: "db-0", Address: podAddress, Port: 8080})
		m.ClaimAddress(CallerRecord{Service: "db.test", ID: "db-0", Address: podAddress, Port: port})
		if actual := m.getObservedID(0); actual != expected {
			t.Errorf("port %d: caller ID = %q, expected %q", port, actual, expected)
		}
	}
}

// P5
func TestCallerIsForgottenIfAnotherServiceHasItsDynamicPort(t *testing.T) {
	t.Parallel()
	const declaredPort, dynamicPort = 5432, 25000
	m := newTestMachine(t, newPodSpec(declaredPort))
	m.reopen()
	for _, test := range []struct {
		earlierPort uint16
		caller      CallerRecord
		isKept      bool
	}{
		{dynamicPort, CallerRecord{Service: "web", ID: "web-0", Port: dynamicPort}, false},
		{dynamicPort, CallerRecord{Service: "web", ID: "web-0", Port: dynamicPort + 1}, true},
		{dynamicPort, CallerRecord{Service: "db", ID: "db-1", Port: dynamicPort}, true},
		{declaredPort, CallerRecord{Service: "web", ID: "web-0", Port: declaredPort}, true},
	} {
		earlier := CallerRecord{Service: "db", ID: "db-0", Port: test.earlierPort}
		m.NotePassedCaller(earlier)
		m.ClaimAddress(test.caller)
		if actual := m.hasPassedCaller(earlier); actual != test.isKept {
			t.Errorf("after the call of %+v: %+v is kept: %t, expected %t", test.caller, earlier, actual, test.isKept)
		}
	}
}
