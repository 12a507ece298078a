package server

import (
	"maps"
	"net/netip"
	"testing"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/server/planchange"
)

func TestRefusalNamesTheReservedAddresses(t *testing.T) {
	expected := map[netip.Addr]string{netip.MustParseAddr("127.1.0.1"): "m1"}
	conflict := convertPlanError(planchange.Refuse("%w", &ledger.ReservedAddressError{RemovedMachines: expected})).AddressConflict
	if conflict == nil || !maps.Equal(conflict.RemovedMachines, expected) {
		t.Errorf("AddressConflict = %+v, expected the machines %v", conflict, expected)
	}
}
