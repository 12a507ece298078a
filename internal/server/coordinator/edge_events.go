package coordinator

import (
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger"
)

// RecordEdges passes the changes of the observed edges by the last entry to record, as events without a time or a node.
func (c *Coordinator) RecordEdges(changes *ledger.Changes, record func(history.Event)) {
	recordPair := func(kind history.Kind, pair ledger.ServicePair) {
		record(history.Event{Kind: kind, LedgerIndex: c.state.Index(), Service: pair.Service, Digest: uint64(pair.Dependency)})
	}
	for _, pair := range changes.DroppedEdges {
		recordPair(history.EdgeDropped, pair)
	}
	for _, edge := range changes.ObservedEdges {
		recordPair(history.EdgeObserved, edge.ServicePair)
	}
}
