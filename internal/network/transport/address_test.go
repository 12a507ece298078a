package transport

import (
	"net/netip"
	"testing"
)

func TestTentativeOrDuplicateAddressIsNotUsable(t *testing.T) {
	for flags, expected := range map[string]bool{"80": true, "c0": false, "c8": false, "c4": true} {
		table := "00000000000000000000000000000001 01 80 10 80       lo\nfd000000000000000000000000000007 02 40 00 " + flags + "     eth0\n"
		if actual := hasUsableAddress(table, netip.MustParseAddr("fd00::7")); actual != expected {
			t.Errorf("hasUsableAddress with the flags %s = %t, expected %t", flags, actual, expected)
		}
		if hasUsableAddress(table, netip.MustParseAddr("fd00::8")) {
			t.Error("hasUsableAddress accepts an absent address")
		}
	}
}
