package ledger

import "fmt"

// DescribeEdgeEvidence returns a clause in which "it" is the edge's dependency.
func (s *State) DescribeEdgeEvidence(edge ObservedEdge) string {
	starts, outcome := fmt.Sprintf("%d starts", edge.InstanceCount), "then failed"
	if edge.InstanceCount == 1 {
		starts = "1 start"
	}
	if edge.Evidence == EvidenceLateStart {
		outcome = "then took too long"
	}
	if !edge.IsIdentified {
		starts = "the machines of " + starts
	}
	return fmt.Sprintf("%s asked for it while it was not ready, and %s%s", starts, outcome, s.describeAge(edge.Moment))
}

// DescribeOverload returns a clause with the evidence of a window.
func (s *State) DescribeOverload(overload Overload) string {
	return overload.String() + s.describeAge(overload.Moment)
}

func (s *State) describeAge(moment Moment) string {
	if moment.Index < s.RecoveryStart().Index {
		return ", in an earlier recovery"
	}
	return ""
}
