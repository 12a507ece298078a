package manifest

import (
	"cmp"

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
// Merge adds its notes and input paths to imported. The error is an *input.ErrorList or ErrNoMachine.
func Merge(imported *Import, basePath string) (*Manifest, error) {
	m := merger{loader: newLoader(), imported: imported, position: Position{File: cmp.Or(basePath, "--base")}}
	m.document = input.NewEmptyRecord(m.position.File, &m.errors)
	if imported.Previous != nil {
		m.setAsidef = imported.SetAsidef
	}
	m.machineNames.ReportUnknown, m.serviceNames.ReportUnknown = m.setAsidef, m.setAsidef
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
	if len(m.manifest.Machines) == 0 {
		return nil, cmp.Or(m.errors.Err(), ErrNoMachine)
	}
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
	if imported.Validate != nil {
		if err := imported.Validate(&m.manifest); err != nil {
			return nil, err
		}
	}
	imported.InputPaths = append(imported.InputPaths, basePath, m.document.Get("machines_file").ParsePath(), m.document.Get("instances_file").ParsePath())
	return new(m.manifest), nil
}

func (m *merger) readDefaults(key string, keys ...string) input.Record {
	if value := m.document.Get(key); value.IsSet() {
		record, _ := value.ParseRecord(keys...)
		return record
	}
	return input.NewEmptyRecord(m.position.File, &m.errors)
}
