package report

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/server/recording"
)

// emitInferences takes a checkpoint as the whole set of observed edges, since a gap may hide that one was dropped.
func (t *translator) emitInferences(entry *recording.Entry) {
	ledgerIndex := region.LedgerIndex(entry.Index)
	if entry.Checkpoint != nil {
		for pair := range t.edges {
			t.emitEvent(history.Event{Kind: history.EdgeDropped, LedgerIndex: ledgerIndex, Service: pair[0], Digest: uint64(pair[1])})
		}
	}
	for _, changed := range entry.Inferences {
		kind, service, dependency := history.Kind(changed.Kind), region.ServiceID(changed.Service), region.ServiceID(changed.Dependency)
		if !t.isServiceKept(service) || kind != history.WindowChanged && !t.isServiceKept(dependency) {
			continue
		}
		event := history.Event{Kind: kind, LedgerIndex: ledgerIndex, Service: t.serviceIDs[service], Detail: changed.Detail}
		if kind != history.WindowChanged {
			event.Digest, t.edges[[2]region.ServiceID{event.Service, t.serviceIDs[dependency]}] = uint64(t.serviceIDs[dependency]), true
		}
		t.emitEvent(event)
	}
}

func (r *Report) describeInferences() (sentences []string) {
	for _, names := range r.SuspectedCycles[:min(len(r.SuspectedCycles), maxSummaryItems)] {
		sentences = append(sentences, fmt.Sprintf("Suspected cycle without a soft edge: %s -> %s.", strings.Join(names, " -> "), names[0]))
	}
	if edges := r.Observed; len(edges) > 0 {
		sentences = append(sentences, fmt.Sprintf("Undeclared dependencies: %d, such as that of %s on %s (%s).", len(edges), edges[0].Service, edges[0].Dependency, edges[0].Evidence))
	}
	if len(r.Windows) > 0 {
		worst := slices.MaxFunc(r.Windows, func(a, b measure.Window) int { return a.DrainCount - b.DrainCount })
		sentences = append(sentences, fmt.Sprintf("Windows against overloads: %d, such as that of %s from %s (%s).", len(r.Windows), worst.Service, formatSeconds(worst.BeginSeconds), worst.Evidence))
	}
	return sentences
}
