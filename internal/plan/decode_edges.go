package plan

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

func (p *Plan) decodeEdgeLists(message *lumenpb.EncodedPlan) (err error) {
	isDeclared := func(id region.ServiceID) bool { return int(id) < len(p.Services) }
	isAdmitted := func(id region.ServiceID) bool { return isDeclared(id) && p.Services[id].Admission == Admitted }
	p.Edges, err = decodeEdges("edges", message.GetEdges(), func(edge Edge) bool {
		return isAdmitted(edge.From) && isAdmitted(edge.To)
	})
	if err != nil {
		return err
	}
	p.BrokenEdges, err = decodeEdges("broken_edges", message.GetBrokenEdges(), func(edge Edge) bool {
		if edge.From == manifest.OrchestratorID {
			return edge.Soft && (isDeclared(edge.To) || edge.To == manifest.OrchestratorID)
		}
		return edge.Soft && isAdmitted(edge.From) && isAdmitted(edge.To)
	})
	if err != nil {
		return err
	}
	p.WaivedEdges, err = decodeEdges("waived_edges", message.GetWaivedEdges(), func(edge Edge) bool {
		return edge.Soft && isAdmitted(edge.From) && isDeclared(edge.To) && !isAdmitted(edge.To)
	})
	if err != nil {
		return err
	}
	isEndpoint := func(id region.ServiceID) bool { return isDeclared(id) || id == manifest.OrchestratorID }
	p.RefusalEdges, err = decodeEdges("refusal_edges", message.GetRefusalEdges(), func(edge Edge) bool {
		return isEndpoint(edge.From) && isEndpoint(edge.To) && p.isRefusalEdge(edge)
	})
	if err != nil {
		return err
	}
	p.UnusedEdges, err = decodeEdges("unused_edges", message.GetUnusedEdges(), func(edge Edge) bool { return isEndpoint(edge.From) && isEndpoint(edge.To) })
	if err != nil {
		return err
	}
	p.removedEdges, err = decodeEdges("removed_edges", message.GetRemovedEdges(), func(edge Edge) bool {
		return isDeclared(edge.From) && isDeclared(edge.To) && p.Services[edge.From].Admission == Removed
	})
	return err
}

func decodeEdges(table string, columns *lumenpb.PlanEdges, isValid func(Edge) bool) ([]Edge, error) {
	edgeCount := len(columns.GetFromDeltas())
	if err := checkColumnLengths(table, edgeCount, len(columns.GetTo()), len(columns.GetSoft()), len(columns.GetMachineScope())); err != nil {
		return nil, err
	}
	edges := slices.Grow([]Edge(nil), edgeCount)
	var from region.ServiceID
	for index, delta := range columns.GetFromDeltas() {
		from += region.ServiceID(delta)
		edge := Edge{from, region.ServiceID(columns.To[index]), columns.Soft[index], columns.MachineScope[index]}
		if !isValid(edge) {
			return nil, fmt.Errorf("%s[%d] has an invalid endpoint or kind: %+v", table, index, edge)
		}
		edges = append(edges, edge)
	}
	return edges, nil
}

// checkEdgesUnique rejects two Edges with the same From, To and MachineScope.
func (p *Plan) checkEdgesUnique() error {
	// Each holds, by target, 1 plus the last service that had an edge of that scope to it.
	regionScope, machineScope := make([]int, len(p.Services)), make([]int, len(p.Services))
	for id := range p.Services {
		for _, edgeID := range p.Services[id].Dependencies {
			edge, lastDependents := p.Edges[edgeID], regionScope
			if edge.MachineScope {
				lastDependents = machineScope
			}
			if lastDependents[edge.To] == id+1 {
				return fmt.Errorf("duplicate edge from %q to %q", p.Services[id].Name, p.Services[edge.To].Name)
			}
			lastDependents[edge.To] = id + 1
		}
	}
	return nil
}
