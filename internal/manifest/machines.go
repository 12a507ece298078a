package manifest

import (
	"net/netip"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

var machineColumns = input.Columns{
	Required: []string{"name", "address", "domain"},
	Optional: []string{"idle_watts", "max_starts"},
	Rare:     []string{"pool", "spare_slots", "fence_options", "renamed_from"},
}

func (l *loader) readMachines(document input.Record) {
	owners := map[netip.Addr]region.MachineID{}
	addMachine := func(record input.Record) bool {
		machine := Machine{
			Name:      l.machineNames.Declare(record.Get("name")),
			Address:   parseAddress(record.Require("address")),
			Domain:    l.resolveDomain(record.Require("domain")),
			IdleWatts: record.Get("idle_watts").ParseWatts(0),
			MaxStarts: parseLimit(record.Get("max_starts")),
		}
		readSpareCapacity(&machine, record)
		l.readFormerName(record.Get("renamed_from"))
		l.readFenceOptions("machine", machine.Name, record.Get("fence_options"))
		if owner, found := owners[machine.Address]; found {
			record.Get("address").Reportf("duplicate address %s; machine %.80q already has it", machine.Address, l.manifest.Machines[owner].Name)
		} else if machine.Address.IsValid() {
			owners[machine.Address] = region.MachineID(len(l.manifest.Machines))
		}
		l.manifest.Machines = append(l.manifest.Machines, machine)
		return l.checkCount(record.Position(), "machines", len(l.manifest.Machines), MaxMachines)
	}
	keys := machineColumns.ListNames()
	for item := range document.Get("machines").ParseList() {
		if record, ok := item.ParseRecord(keys...); ok {
			addMachine(record)
		}
	}
	l.machineNames.IsIncomplete = !document.Get("machines_file").ReadTable(machineColumns, addMachine)
	l.checkFormerNames()
}

// parseAddress returns the zero address after an error.
func parseAddress(value input.Value) netip.Addr {
	text := value.ParseText()
	address, err := netip.ParseAddr(text)
	switch {
	case text == "":
	case err != nil:
		value.ReportInvalid("an IPv4 or IPv6 literal without a port; host names are not allowed, since DNS is down in a cold start")
	case !isDialable(address):
		value.ReportInvalid("a unicast address that other hosts can dial, without a zone")
	default:
		return address.Unmap()
	}
	return netip.Addr{}
}

func isDialable(address netip.Addr) bool {
	return address.IsValid() && !address.Unmap().IsUnspecified() && !address.IsMulticast() && address.Zone() == ""
}

// parseLimit returns 0, which means no limit, for a value that is not set.
func parseLimit(value input.Value) int { return value.ParseInteger(0, input.MaxCount, 0) }
