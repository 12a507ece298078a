package target

import (
	"fmt"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

	"lumen.example/lumen.git/internal/plan"
)

// These also bound the time of a search, during which the caller may hold the ledger's lock.
const maxEditDistance, maxMisspelledBytes = 2, 40

// suggestName continues the error for an unknown name, or returns "". It suggests no machine or domain:
// those are numbered, so the nearest name is likely another one, which must not be fenced or stopped.
func suggestName(compiled *plan.Plan, text string, kinds []Kind) (suggestion string) {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.ToLower(text), "service/"), "/")
	acceptsInstance := slices.Contains(kinds, Instance)
	if id, found := compiled.FindServiceRow(name); found {
		if count := compiled.CountServiceInstances(id); count > 0 && acceptsInstance {
			return fmt.Sprintf("; the instances of %s are %[1]s/0 to %[1]s/%d", compiled.Services[id].Name, count-1)
		}
		return ""
	}
	if len(name) > maxMisspelledBytes || !acceptsInstance && !slices.Contains(kinds, Service) {
		return ""
	}
	leastDistance := min(maxEditDistance+1, len(name))
	for id := range compiled.Services {
		candidate := compiled.Services[id].Name
		if max(len(name)-len(candidate), len(candidate)-len(name)) >= leastDistance {
			continue
		}
		if distance := levenshtein.ComputeDistance(name, strings.ToLower(candidate)); distance < leastDistance {
			suggestion, leastDistance = fmt.Sprintf("; nearest service is %q", candidate), distance
		}
	}
	return suggestion
}
