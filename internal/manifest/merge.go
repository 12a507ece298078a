package manifest

import (
	"cmp"
	"net/netip"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// Placeholders make an import valid without a base file. With the default watts, the budget limits nothing.
const (
	placeholderDomain, placeholderMachine, placeholderNode = "site", "host", "ledger-1"
	placeholderBudget                                      = 1_000_000 * region.Watt
)

// merger is a loader whose file is completed by an Import.
type merger struct {
	loader
	imported *Import
	document input.Record
	position Position // of notes on the whole file
}

// Merge combines an import, whose names must be valid and unique, with the operator's base file, if
// basePath is not empty. That is a manifest whose parts are all optional and override the imported ones.
// Merge adds its notes to imported. The error is an *input.ErrorList.
func Merge(imported *Import, basePath string) (*Manifest, error) {
	m := merger{loader: newLoader(), imported: imported, position: Position{File: cmp.Or(basePath, "--base")}}
	m.document = input.NewEmptyRecord(m.position.File, &m.errors)
	if basePath != "" {
		document, ok := input.ReadDocument(basePath, &m.errors, append([]string{"service_defaults", "machine_defaults", "omit"}, documentKeys...)...)
		if !ok || !m.checkListLengths(document) {
			return nil, m.errors.Err()
		}
		m.document = document
	}
	m.manifest.Region = cmp.Or(m.document.Get("region").ParseName(), DefaultRegion)
	m.readDomains(m.document.Get("domains"))
	m.readMachines(m.document)
	m.addImportedMachines()
	dependencyNames := m.mergeServices()
	if orchestrator := m.document.Get("orchestrator"); orchestrator.IsSet() {
		m.readOrchestrator(orchestrator, dependencyNames)
	} else {
		first := m.manifest.Machines[0]
		m.manifest.Orchestrator.Nodes = []Node{{Name: placeholderNode, Address: first.Address, Port: DefaultNodePort, Domain: region.NoDomain}}
		imported.AddNotef(m.position, "no orchestrator is declared; one ledger node on %s is a placeholder", first.Name)
	}
	m.checkTotals(m.position)
	if err := m.errors.Err(); err != nil {
		return nil, err
	}
	return new(m.manifest), nil
}

// addImportedMachines adds those that the base file lacks, and leaves at least one machine.
func (m *merger) addImportedMachines() {
	machines := m.imported.Machines
	if len(machines)+len(m.manifest.Machines) == 0 {
		machines = []ImportedMachine{{Name: placeholderMachine, Address: netip.AddrFrom4([4]byte{127, 0, 0, 1}), Position: m.position}}
		m.imported.AddNotef(m.position, "no machine is declared; %s is a placeholder", placeholderMachine)
	}
	defaults := m.readDefaults("machine_defaults", "domain", "idle_watts", "max_starts", "pool", "spare_slots")
	added := Machine{IdleWatts: defaults.Get("idle_watts").ParseWatts(0), MaxStarts: parseLimit(defaults.Get("max_starts"))}
	readSpareCapacity(&added, defaults)
	defaultDomain, hasDomains := m.resolveDomain(defaults.Get("domain")), len(m.manifest.Domains) > 0
	owners := map[netip.Addr]string{}
	for _, machine := range m.manifest.Machines {
		owners[machine.Address] = machine.Name
	}
	for _, machine := range machines {
		if _, isDeclared := m.machineNames.Find(machine.Name); isDeclared {
			continue
		}
		if owner, isTaken := owners[machine.Address]; !isDialable(machine.Address) {
			m.errors.Addf(machine.Position, "machine %q has no unicast address; declare it in the base file", machine.Name)
		} else if isTaken {
			m.errors.Addf(machine.Position, "duplicate address %s; machine %q already has it", machine.Address, owner)
		}
		owners[machine.Address] = machine.Name
		m.machineNames.Add(machine.Name)
		added.Name, added.Address, added.Domain = machine.Name, machine.Address, m.chooseDomain(machine, defaultDomain, hasDomains)
		m.manifest.Machines = append(m.manifest.Machines, added)
	}
	m.checkCount(m.position, "machines", len(m.manifest.Machines), MaxMachines)
}

// chooseDomain invents no budget beside real ones, since a start there would escape them.
func (m *merger) chooseDomain(machine ImportedMachine, defaultDomain region.DomainID, hasDomains bool) region.DomainID {
	name := cmp.Or(machine.Domain, placeholderDomain)
	id, isDeclared := m.domainNames.Find(name)
	switch {
	case machine.Domain == "" && defaultDomain != region.NoDomain:
		return defaultDomain
	case machine.Domain == "" && hasDomains:
		if len(m.manifest.Domains) > 1 {
			m.errors.Addf(machine.Position, "machine %q has no power domain; declare the machine in the base file, or set machine_defaults.domain", machine.Name)
		}
		return 0
	case isDeclared:
	case hasDomains:
		m.errors.Addf(machine.Position, "machine %q is in domain %q, for which %s declares no budget", machine.Name, name, m.position.File)
	default:
		id = len(m.manifest.Domains)
		m.domainNames.Add(name)
		m.manifest.Domains = append(m.manifest.Domains, Domain{Name: name, Parent: region.NoDomain, Budget: placeholderBudget})
		m.imported.AddNotef(m.position, "no domain is declared; the budget of %s is a placeholder that protects nothing", name)
	}
	return region.DomainID(id)
}

func (m *merger) readDefaults(key string, keys ...string) input.Record {
	if value := m.document.Get(key); value.IsSet() {
		record, _ := value.ParseRecord(keys...)
		return record
	}
	return input.NewEmptyRecord(m.position.File, &m.errors)
}
