package supervisor

import (
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
)

func TestMarkerRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := marker{
			identity: hashIdentity(rapid.String().Draw(t, "identity")),
			boot:     hashBootID(region.BootID(rapid.String().Draw(t, "bootID"))),
			grant: region.Grant{
				Instance:   region.InstanceID(rapid.Uint32().Draw(t, "instance")),
				Generation: region.Generation(rapid.Uint32().Draw(t, "generation")),
			},
			isAuxiliary: rapid.Bool().Draw(t, "isAuxiliary"),
		}
		if actual := decodeMarker(expected.encode()); actual != expected {
			t.Fatalf("decodeMarker(encode()) = %v, expected %v", actual, expected)
		}
		for _, limit := range []uint64{unix.RLIM_INFINITY, rapid.Uint64Max(1<<60).Draw(t, "limit")} {
			if actual := decodeMarker([2]uint64{limit, limit}); actual != (marker{}) {
				t.Fatalf("decodeMarker(%d) = %v, expected no marker", limit, actual)
			}
		}
	})
}

func TestMarkerIsReadableThroughProc(t *testing.T) {
	m := launchOne(t, newShellSpec(workerScript+idleScript))
	actual, err := readMarkerOfOtherUser(m.openPIDFile("worker").pid)
	if expected := m.buildMarker(firstGrant); actual != expected || err != nil {
		t.Errorf("readMarkerOfOtherUser() = %v, %v, expected %v", actual, err, expected)
	}
}
