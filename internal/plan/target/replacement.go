package target

import (
	"strconv"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// Ledger knows the replacements, which are in no plan.
type Ledger interface {
	Plan() *plan.Plan
	HasReplacement(region.InstanceID) bool
}

// ParseInLedger is Parse, but with the kind Instance it also resolves the SERVICE/INDEX of an existing replacement.
func ParseInLedger(ledger Ledger, text string, kinds ...Kind) (Target, error) {
	parsed, err := Parse(ledger.Plan(), text, kinds...)
	for _, kind := range kinds {
		if err != nil && kind == Instance {
			if id, isNamed := parseReplacement(ledger.Plan(), text); isNamed && ledger.HasReplacement(id) {
				return Target{Instance, uint32(id)}, nil
			}
		}
	}
	return parsed, err
}

// parseReplacement reverses Plan.FormatInstance.
func parseReplacement(compiled *plan.Plan, text string) (id region.InstanceID, isNamed bool) {
	if strings.Count(text, "/") > 1 {
		text = strings.TrimPrefix(strings.ToLower(text), Instance.String()+"/")
	}
	serviceName, indexText, _ := strings.Cut(text, "/")
	service, isFound := compiled.FindServiceRow(serviceName)
	index, err := strconv.ParseUint(indexText, 10, 32)
	ordinal, number := manifest.SplitIndex(region.InstanceIndex(index))
	if !isFound || err != nil || number == 0 {
		return 0, false
	}
	for _, original := range compiled.ListServiceInstances(service) {
		if compiled.GetOrdinal(original) == ordinal {
			return region.NewReplacementID(original, number), true
		}
	}
	return 0, false
}

// IsReplacement reports whether the target is a replacement, which covers no instance of the plan.
func (t Target) IsReplacement() bool {
	return t.Kind == Instance && region.InstanceID(t.ID).IsReplacement()
}

// Contains reports whether a region, domain, machine or service covers a placement, which may be that of a replacement.
func (t Target) Contains(compiled *plan.Plan, placement plan.Instance) bool {
	return t.Kind == Service && t.ID == uint32(placement.Service) || t.HasMachine(compiled, placement.Machine)
}
