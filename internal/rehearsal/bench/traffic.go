package bench

import (
	"net"
	"net/netip"
	"slices"

	"github.com/prometheus/procfs"
)

// traffic is in Mbit, or in Mbit/s. It includes the packet headers.
type traffic struct{ Sent, Received float64 }

// readTraffic returns the counters of the interface that has address, or of the loopback interface if none has.
func readTraffic(address netip.Addr) (traffic, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return traffic{}, err
	}
	name := "lo"
	for _, candidate := range interfaces {
		assigned, _ := candidate.Addrs() // an interface that has vanished has none
		if slices.ContainsFunc(assigned, func(other net.Addr) bool { return other.(*net.IPNet).IP.Equal(address.AsSlice()) }) {
			name = candidate.Name
		}
	}
	self, err := procfs.Self()
	if err != nil {
		return traffic{}, err
	}
	devices, err := self.NetDev()
	const bytesPerMegabit = 125_000
	return traffic{float64(devices[name].TxBytes) / bytesPerMegabit, float64(devices[name].RxBytes) / bytesPerMegabit}, err
}
