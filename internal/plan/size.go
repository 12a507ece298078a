package plan

// Size counts what a plan declares. The constants below are its indexes.
type Size [4]int32

// The numeric values are part of the ledger's formats.
const (
	SizeMachines = iota
	SizeServices
	SizeInstances
	SizeEdges
)

// MeasureSize returns the size of the plan.
func (p *Plan) MeasureSize() Size { return p.MeasureRemainder(p) }

// MeasureRemainder returns the size of next, a successor, without the machines and services that it adds. Instances and
// edges count in full, because an ordinary export moves many of them.
func (p *Plan) MeasureRemainder(next *Plan) Size {
	size := Size{SizeInstances: int32(next.CountInstances() - next.CountRemovedInstances())}
	for _, list := range next.listEdgeLists() {
		size[SizeEdges] += int32(len(*list))
	}
	for id := range p.Machines {
		if !p.Machines[id].IsRemoved && !next.Machines[id].IsRemoved {
			size[SizeMachines]++
		}
	}
	for id := range p.Services {
		if p.Services[id].Admission != Removed && next.Services[id].Admission != Removed {
			size[SizeServices]++
		}
	}
	return size
}
