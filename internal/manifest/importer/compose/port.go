package compose

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"
)

// selectPort returns the first published TCP port that other machines can reach, or 0. It prefers
// a fixed port on all addresses. If it takes one from a range, it fixes that port in added.
func (t *translator) selectPort(source types.ServiceConfig, added overrides) uint16 {
	if len(source.Ports) == 0 {
		return 0
	}
	position := t.sources.locateKey(source.Name, "ports")
	const rangeCost, addressCost, unusableCost = 1, 2, 4
	selected, selectedCost, selectedPort := -1, unusableCost, uint16(0)
	for index, port := range source.Ports {
		first, _, isRange := strings.Cut(port.Published, "-")
		number, err := strconv.ParseUint(first, 10, 16)
		address, _ := netip.ParseAddr(strings.Trim(port.HostIP, "[]"))
		cost := 0
		if isRange {
			cost += rangeCost
		}
		if address.IsValid() && !address.IsUnspecified() {
			cost += addressCost
		}
		isTCP := port.Protocol == "" || strings.EqualFold(port.Protocol, "tcp")
		if err == nil && number > 0 && isTCP && !address.IsLoopback() && cost < selectedCost {
			selected, selectedCost, selectedPort = index, cost, uint16(number)
		}
	}
	if selected < 0 || source.GetScale() > 1 {
		t.AddNotef(position, "%s has no port: that needs one replica, and a TCP port published on an address other than loopback", source.Name)
		return 0
	}
	if selectedCost&addressCost != 0 {
		t.AddNotef(position, "port %d of %s is published only on %s, which must be its machine's address", selectedPort, source.Name, source.Ports[selected].HostIP)
	}
	if selectedCost&rangeCost != 0 {
		t.AddNotef(position, "%s is started on port %d, because Docker may choose any of %s", source.Name, selectedPort, source.Ports[selected].Published)
		ports := slices.Clone(source.Ports)
		ports[selected].Published = strconv.Itoa(int(selectedPort))
		added.replaceValue(source.Name, "ports", ports)
	}
	return selectedPort
}
