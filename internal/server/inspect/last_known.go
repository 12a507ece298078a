package inspect

import (
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
)

// A node without a quorum hears of no progress, so in its data every start becomes overdue.
// The functions of this file keep the states and counts, and remove each conclusion from them.

// ReduceToLastKnown returns a copy of progress for a node that cannot prove it current.
func ReduceToLastKnown(progress client.Progress) *client.Progress {
	progress.State, progress.Forecast, progress.WaitsFor = client.StateUnknown, nil, ""
	progress.Blockers, progress.BlockerCount, progress.StallCount = []client.Blocker{}, 0, 0
	progress.Decisions, progress.DecisionCount = []client.Decision{}, 0
	progress.Replacements.DueServices, progress.Replacements.DueSeconds, progress.Replacements.UnplacedServices = 0, 0, 0
	progress.Holds, progress.Instances.Slow = removeSuggestions(progress.Holds), 0
	progress.Inferences = removeSuggestions(progress.Inferences)
	progress.Unserved = append([]client.UnservedService{}, column.Map(progress.Unserved, func(service client.UnservedService) client.UnservedService {
		service.Reason = "unknown without a leader"
		return service
	})...)
	return &progress
}

// ReduceExplanation is ReduceToLastKnown for an explanation, which it modifies.
func ReduceExplanation(explanation *client.Explanation) {
	counts := formatInstanceCounts(explanation.Instances)
	explanation.Instances.Slow = 0
	explanation.Summary = "as last known, " + strings.Replace(explanation.Summary, counts, formatInstanceCounts(explanation.Instances), 1)
	explanation.Notes = slices.DeleteFunc(removeSuggestions(explanation.Notes), func(note client.Cause) bool {
		return note.Kind == client.CauseReplacementDue || note.Kind == client.CauseReplacement // both state times
	})
	explanation.IsStall, explanation.Chain, explanation.Others = false, []client.Cause{}, nil
}

func removeSuggestions(causes []client.Cause) []client.Cause {
	return append([]client.Cause{}, column.Map(causes, func(cause client.Cause) client.Cause {
		cause.Remedies = nil
		return cause
	})...)
}
