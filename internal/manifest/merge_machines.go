package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"lumen.example/lumen.git/internal/base/region"
)

// ErrNoMachine is returned only with Import.Previous, where no placeholder may replace the machines.
var ErrNoMachine = errors.New("neither the scheduler nor the base file has a valid machine")

// machineMerger adds the imported machines that the base file lacks.
type machineMerger struct {
	*merger
	owners        map[netip.Addr]string
	defaultDomain region.DomainID
	hasDomains    bool // in the base file
}

func (m *merger) addImportedMachines() {
	machines := m.imported.Machines
	if len(machines)+len(m.manifest.Machines) == 0 && m.imported.Previous == nil {
		machines = []ImportedMachine{{Name: placeholderMachine, Address: netip.AddrFrom4([4]byte{127, 0, 0, 1}), Position: m.position}}
		m.imported.AddNotef(m.position, "no machine is declared; %s is a placeholder", placeholderMachine)
	}
	defaults := m.readDefaults("machine_defaults", "domain", "idle_watts", "max_starts", "pool", "spare_slots")
	added := Machine{IdleWatts: defaults.Get("idle_watts").ParseWatts(0), MaxStarts: parseLimit(defaults.Get("max_starts"))}
	readSpareCapacity(&added, defaults)
	adder := machineMerger{m, map[netip.Addr]string{}, m.resolveDomain(defaults.Get("domain")), len(m.manifest.Domains) > 0}
	previous := m.imported.indexPreviousMachines()
	for _, machine := range machines { // a machine keeps its address against a new one
		isUnusable := !isDialable(machine.Address) || m.imported.ReservedAddresses[machine.Address] != ""
		if former, isKnown := previous[machine.Name]; isKnown && (former.Address == machine.Address || isUnusable) {
			adder.owners[former.Address] = machine.Name
		}
	}
	for _, machine := range m.manifest.Machines {
		adder.owners[machine.Address] = machine.Name
	}
	for _, machine := range machines {
		if _, isDeclared := m.machineNames.Find(machine.Name); isDeclared {
			continue
		}
		machine, isKept := adder.selectVersion(machine, previous[machine.Name])
		if isKept {
			adder.owners[machine.Address] = machine.Name
			m.machineNames.Add(machine.Name)
			added.Name, added.Address, added.Domain = machine.Name, machine.Address, adder.chooseDomain(machine)
			m.manifest.Machines = append(m.manifest.Machines, added)
		}
	}
	m.checkCount(m.position, "machines", len(m.manifest.Machines), MaxMachines)
}

// selectVersion falls back on former, which may be the zero value, because the removal of a machine revokes its certificate.
// Only a new machine is left out.
func (m *machineMerger) selectVersion(machine, former ImportedMachine) (_ ImportedMachine, isKept bool) {
	switch err := m.checkMachine(machine); {
	case err == nil:
	case m.setAsidef == nil:
		m.errors.Addf(machine.Position, "%v", err)
	case m.checkMachine(former) == nil:
		m.setAsidef(machine.Position, "%v; it keeps its former address and domain", err)
		return former, true
	case former.Name != "":
		m.errors.Addf(machine.Position, "%v; its former address %s and domain %q cannot be kept either", err, former.Address, former.Domain)
	default:
		m.setAsidef(machine.Position, "%v", err)
		return machine, false
	}
	return machine, true
}

func (m *machineMerger) checkMachine(machine ImportedMachine) error {
	owner, isTaken := m.owners[machine.Address]
	switch _, isDeclared := m.domainNames.Find(machine.Domain); {
	case !isDialable(machine.Address):
		return fmt.Errorf("machine %q has no unicast address; declare it in the base file", machine.Name)
	case isTaken && owner != machine.Name:
		return fmt.Errorf("duplicate address %s; machine %q already has it", machine.Address, owner)
	case m.imported.ReservedAddresses[machine.Address] != "":
		return fmt.Errorf("instances of removed machine %s may still run at address %s; stop them, or, if it is powered off, run lumen fence %[1]s",
			m.imported.ReservedAddresses[machine.Address], machine.Address)
	case !m.hasDomains:
	case machine.Domain == "" && m.defaultDomain == region.NoDomain && len(m.manifest.Domains) > 1:
		return fmt.Errorf("machine %q has no power domain; declare the machine in the base file, or set machine_defaults.domain", machine.Name)
	case machine.Domain != "" && !isDeclared:
		return fmt.Errorf("machine %q is in domain %q, for which %s declares no budget", machine.Name, machine.Domain, m.position.File)
	}
	return nil
}

// chooseDomain invents no budget beside real ones, since a start there would escape them.
func (m *machineMerger) chooseDomain(machine ImportedMachine) region.DomainID {
	name := cmp.Or(machine.Domain, placeholderDomain)
	id, isDeclared := m.domainNames.Find(name)
	switch {
	case machine.Domain == "" && m.defaultDomain != region.NoDomain:
		return m.defaultDomain
	case machine.Domain == "" && m.hasDomains:
		return 0
	case !isDeclared && !m.hasDomains:
		id = len(m.manifest.Domains)
		m.domainNames.Add(name)
		m.manifest.Domains = append(m.manifest.Domains, Domain{Name: name, Parent: region.NoDomain, Budget: placeholderBudget})
		m.imported.AddNotef(m.position, "no domain is declared; the budget of %s is a placeholder that protects nothing", name)
	}
	return region.DomainID(id)
}
