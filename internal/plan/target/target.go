// Package target resolves the names that an operator types to parts of a plan. It does no I/O.
package target

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// Kind is the type of a Target.
type Kind uint8

// The numeric values are part of the entry format.
const (
	Region Kind = iota
	Domain
	Machine
	Service
	Instance
)

var kindNames = [...]string{"region", "domain", "machine", "service", "instance"}

// String returns the KIND of KIND/NAME.
func (k Kind) String() string { return kindNames[k] }

// Target is a part of a region. The zero value is the whole region.
type Target struct {
	Kind Kind
	ID   uint32 // of the ID type that belongs to Kind
}

// Parse resolves NAME, KIND/NAME, SERVICE/INDEX or "region" to a target of one of kinds. Names are
// compared without case.
func Parse(compiled *plan.Plan, text string, kinds ...Kind) (Target, error) {
	var matches []Target
	for _, kind := range kinds {
		if name, hasPrefix := strings.CutPrefix(strings.ToLower(text), kind.String()+"/"); hasPrefix {
			if id := findID(compiled, kind, name); id >= 0 {
				return Target{kind, uint32(id)}, nil
			}
		}
		if id := findID(compiled, kind, text); id >= 0 {
			matches = append(matches, Target{kind, uint32(id)})
		}
	}
	switch len(matches) {
	case 0:
		kindList := strings.Replace(strings.Join(column.Map(kinds, Kind.String), " or "), " or", ",", max(0, len(kinds)-2))
		return Target{}, UnknownNameError(fmt.Sprintf("%q names no %s%s", text, kindList, suggestName(compiled, text, kinds)))
	case 1:
		return matches[0], nil
	default:
		names := column.Map(matches, func(match Target) string { return match.Kind.String() + "/" + match.GetName(compiled) })
		return Target{}, fmt.Errorf("%q is ambiguous; write %s", text, strings.Join(names, " or "))
	}
}

// UnknownNameError is the error of Parse for a text that names nothing.
type UnknownNameError string

func (e UnknownNameError) Error() string { return string(e) }

// findID returns -1 for an unknown name. It finds removed rows, whose instances may still run.
func findID(compiled *plan.Plan, kind Kind, name string) int {
	switch kind {
	case Region:
		if strings.EqualFold(name, Region.String()) || name != "" && strings.EqualFold(name, compiled.Region) {
			return 0
		}
	case Domain:
		return slices.IndexFunc(compiled.Domains, func(domain plan.Domain) bool { return strings.EqualFold(domain.Name, name) })
	case Machine:
		return slices.IndexFunc(compiled.Machines, func(machine plan.Machine) bool { return strings.EqualFold(machine.Name, name) })
	case Service:
		if id, found := compiled.FindServiceRow(name); found {
			return int(id)
		}
	case Instance:
		serviceName, indexText, _ := strings.Cut(name, "/")
		service, found := compiled.FindServiceRow(serviceName)
		if index, err := strconv.ParseUint(indexText, 10, 31); found && err == nil && int(index) < compiled.CountServiceInstances(service)+int(compiled.Services[service].RemovedCount) {
			return int(compiled.GetInstanceID(service, region.InstanceIndex(index)))
		}
	}
	return -1
}

// IsWithin reports whether the plan has the target.
func (t Target) IsWithin(compiled *plan.Plan) bool {
	if t.IsReplacement() {
		t.ID = uint32(region.InstanceID(t.ID).Original())
	}
	counts := [...]int{1, len(compiled.Domains), len(compiled.Machines), len(compiled.Services), compiled.CountInstances()}
	return int(t.Kind) < len(counts) && int(t.ID) < counts[t.Kind]
}

// GetName returns the declared name.
func (t Target) GetName(compiled *plan.Plan) string {
	switch t.Kind {
	case Domain:
		return compiled.Domains[t.ID].Name
	case Machine:
		return compiled.Machines[t.ID].Name
	case Service:
		return compiled.Services[t.ID].Name
	case Instance:
		return compiled.FormatInstance(region.InstanceID(t.ID))
	default:
		return compiled.Region
	}
}

// Format returns the text that a command would use: "region", SERVICE/INDEX or KIND/NAME.
func (t Target) Format(compiled *plan.Plan) string {
	switch t.Kind {
	case Region:
		return Region.String()
	case Instance:
		return t.GetName(compiled)
	default:
		return t.Kind.String() + "/" + t.GetName(compiled)
	}
}

// ListMachines yields the machines of a region, domain or machine, and none for other kinds.
func (t Target) ListMachines(compiled *plan.Plan) iter.Seq[region.MachineID] {
	return func(yield func(region.MachineID) bool) {
		if t.Kind == Machine {
			yield(region.MachineID(t.ID))
			return
		}
		for i := range compiled.Machines {
			if id := region.MachineID(i); t.HasMachine(compiled, id) && !yield(id) {
				return
			}
		}
	}
}

// HasMachine reports whether ListMachines yields a machine.
func (t Target) HasMachine(compiled *plan.Plan, id region.MachineID) bool {
	return t.Kind == Region || t.Kind == Machine && uint32(id) == t.ID || t.Kind == Domain && slices.Contains(compiled.GetDomainPath(id), region.DomainID(t.ID))
}

// ListInstances yields the instances of the target, removed ones included. It needs a complete plan.
func (t Target) ListInstances(compiled *plan.Plan) iter.Seq[region.InstanceID] {
	switch t.Kind {
	case Region: // in the order of memory
		return func(yield func(region.InstanceID) bool) {
			for id := range region.InstanceID(len(compiled.Instances)) {
				if !yield(id) {
					return
				}
			}
		}
	case Instance:
		if t.IsReplacement() {
			return slices.Values([]region.InstanceID{})
		}
		return slices.Values([]region.InstanceID{region.InstanceID(t.ID)})
	case Service:
		return slices.Values(compiled.ListServiceInstances(region.ServiceID(t.ID)))
	default:
		return func(yield func(region.InstanceID) bool) {
			for machine := range t.ListMachines(compiled) {
				for _, id := range compiled.ListHostedInstances(machine) {
					if !yield(id) {
						return
					}
				}
			}
		}
	}
}
