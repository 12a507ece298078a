package region

import "strconv"

// Milliwatts is the unit of all power accounting. Integer sums are exact on every node.
type Milliwatts int64

// Watt is 1,000 milliwatts.
const Watt Milliwatts = 1000

// Watts converts to watts for display.
func (m Milliwatts) Watts() float64 { return float64(m) / float64(Watt) }

// String formats the value in watts, without a unit, as a manifest spells it.
func (m Milliwatts) String() string { return strconv.FormatFloat(m.Watts(), 'f', -1, 64) }
