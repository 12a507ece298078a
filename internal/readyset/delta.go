package readyset

import (
	"fmt"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen/internal/region"
)

// Delta brings a view at any index from FromIndex on to Index. It holds values, not toggles, so
// overlapping and repeated deltas are harmless.
type Delta struct {
	FromIndex, Index region.LedgerIndex
	Records          Changes[region.InstanceID]
	Confirmations    Changes[region.MachineID]
}

// Changes updates one bitmap: either as a whole through Words, or through Added and Removed.
type Changes[ID ~uint32] struct {
	Words          []uint64
	Added, Removed []ID
}

// Apply advances the view by delta. It ignores a delta that is old or that starts after the
// view's index, and changes nothing if delta names an ID outside the plan.
func (v *View) Apply(delta *Delta) error {
	if delta.FromIndex > v.index || delta.Index <= v.index {
		return nil
	}
	if !delta.Records.fits(v.recorded) || !delta.Confirmations.fits(v.confirmed) {
		return fmt.Errorf("apply delta at ledger index %d: IDs exceed the plan's %d instances or %d machines",
			delta.Index, v.recorded.Len(), v.confirmed.Len())
	}
	v.index = delta.Index
	delta.Records.apply(v.recorded, v.index, v.SetRecorded)
	delta.Confirmations.apply(v.confirmed, v.index, v.SetConfirmed)
	return nil
}

func (c *Changes[ID]) fits(current *bitset.BitSet) bool {
	if len(c.Words) > 0 {
		_, overflows := bitset.From(c.Words).NextSet(current.Len())
		return len(c.Words) == len(current.Words()) && !overflows
	}
	exceeds := func(id ID) bool { return uint(id) >= current.Len() }
	return !slices.ContainsFunc(c.Added, exceeds) && !slices.ContainsFunc(c.Removed, exceeds)
}

func (c *Changes[ID]) apply(current *bitset.BitSet, index region.LedgerIndex, set func(ID, bool, region.LedgerIndex)) {
	if len(c.Words) > 0 {
		target := bitset.From(c.Words)
		for id := range target.SymmetricDifference(current).EachSet() {
			set(ID(id), target.Test(id), index)
		}
		return
	}
	for _, id := range c.Added {
		set(id, true, index)
	}
	for _, id := range c.Removed {
		set(id, false, index)
	}
}
