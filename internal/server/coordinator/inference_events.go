package coordinator

import (
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
)

// RecordInferences passes the changes of the observed edges and the windows by the last entry to record, as events without a time or a node.
func RecordInferences(state *ledger.State, changes *ledger.Changes, record func(history.Event)) {
	recordPair := func(kind history.Kind, pair ledger.ServicePair, detail string) {
		record(history.Event{Kind: kind, LedgerIndex: state.Index(), Service: pair.Service, Digest: uint64(pair.Dependency), Detail: detail})
	}
	for _, pair := range changes.DroppedEdges {
		recordPair(history.EdgeDropped, pair, "")
	}
	for _, edge := range changes.ObservedEdges {
		recordPair(history.EdgeObserved, edge.ServicePair, state.DescribeEdgeEvidence(edge))
	}
	for _, window := range changes.Windows {
		described := history.Window{IsOwn: window.IsOwn, State: window.State.String(), Limit: window.Limit, Evidence: state.DescribeOverload(window.Overload)}
		record(history.Event{Kind: history.WindowChanged, LedgerIndex: state.Index(), Service: window.Service, Detail: described.FormatDetail()})
	}
}
