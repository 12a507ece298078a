package plan

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// ListIndirectRelocations returns the relocations that ListRelocations misses because the two plans declare the instance with
// different ports, as in a rollback across a port change and a move. Each Origin must have no open grant (P3).
// It omits a service with one instance in next, which waits for all of its removed rows.
func ListIndirectRelocations(active, next *Plan) (relocations []Move) {
	if len(active.Moves)+len(next.Moves) == 0 {
		return nil
	}
	isPaired := map[region.InstanceID]bool{}
	for _, move := range slices.Concat(ListRelocations(active, next), ListDirectoryTransfers(active, next)) {
		isPaired[move.Origin], isPaired[move.Destination] = true, true
	}
	getActiveKey, getNextKey := active.buildDeclarationLookup(), next.buildDeclarationLookup()
	if next.HasUIDs() {
		return slices.DeleteFunc(ListContinuations(active, next), func(move Move) bool {
			_, wasMoved := getActiveKey(move.Origin)
			_, isMoved := getNextKey(move.Destination)
			service := next.GetService(move.Destination)
			return isPaired[move.Origin] || !wasMoved && !isMoved || !service.MayHaveData() || len(service.Instances) == 1
		})
	}
	// The rest pairs them as stored entries did.
	addedByKey := map[Instance][]region.InstanceID{}
	for _, id := range ListAddedInstances(active, next) {
		if service := next.GetService(id); !isPaired[id] && service.MayHaveData() && len(service.Instances) > 1 {
			key, _ := getNextKey(id)
			addedByKey[key] = append(addedByKey[key], id)
		}
	}
	for _, removed := range ListAddedInstances(next, active) {
		key, wasMoved := getActiveKey(removed)
		index := slices.IndexFunc(addedByKey[key], func(added region.InstanceID) bool {
			_, isMoved := getNextKey(added)
			return wasMoved || isMoved
		})
		if index >= 0 && !isPaired[removed] {
			relocations = append(relocations, Move{removed, addedByKey[key][index]})
		}
	}
	return relocations
}

// buildDeclarationLookup returns a function that gives the service and the machine with which the manifest declares an instance.
func (p *Plan) buildDeclarationLookup() func(region.InstanceID) (key Instance, isMoved bool) {
	origins := p.indexMoveOrigins()
	return func(id region.InstanceID) (Instance, bool) {
		origin, isMoved := origins[id]
		if !isMoved {
			origin = id
		}
		return Instance{Service: p.Instances[origin].Service, Machine: p.Instances[origin].Machine}, isMoved
	}
}
