package manifest

import (
	"cmp"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// DefaultRegion is the name of a region that declares none.
const DefaultRegion = "default"

var documentKeys = []string{"region", "orchestrator", "domains", "machines", "machines_file", "services", "instances_file"}

// loader holds the state of one Load. After an error its manifest contains placeholders, so that
// validation can continue, and is never returned.
type loader struct {
	manifest      Manifest
	errors        input.ErrorList
	domainNames   *input.NameIndex
	machineNames  *input.NameIndex
	serviceNames  *input.NameIndex
	instanceCount int
	instanceIDs   map[instanceID]Position
	formerNames   map[region.MachineID]formerName
	// isImport makes supervisor add its edge, since service_defaults cannot have depends_on.
	isImport bool
	// setAsidef, if set, takes the defects that a change in the scheduler can cause. They are then no errors.
	setAsidef func(position Position, format string, arguments ...any)
}

func newLoader() loader {
	return loader{
		domainNames: input.NewNameIndex("domain"), machineNames: input.NewNameIndex("machine"), serviceNames: input.NewNameIndex("service"),
		instanceIDs: map[instanceID]Position{}, formerNames: map[region.MachineID]formerName{},
	}
}

// Load reads and validates the YAML or JSON manifest at path and the CSV files that it names. The
// error is an *input.ErrorList with every defect found. Cycles between services, and services that
// cannot fit their budgets, are not errors here.
func Load(path string) (*Manifest, error) {
	l := newLoader()
	document, ok := input.ReadDocument(path, &l.errors, documentKeys...)
	if ok && l.checkListLengths(document) {
		l.manifest.Region = cmp.Or(document.Get("region").ParseName(), DefaultRegion)
		l.readDomains(document.Get("domains"))
		l.readMachines(document)
		dependencyNames := l.readServices(document)
		l.readOrchestrator(document.Require("orchestrator"), dependencyNames)
		l.checkTotals(Position{File: path})
	}
	if err := l.errors.Err(); err != nil {
		return nil, err
	}
	// A copy lets the name indexes be collected.
	return new(l.manifest), nil
}
