package region

// A replacement is in no table of a plan. Its ID is that of the declared instance that it replaces, its
// original, below a number that counts from 1. Whoever holds the plan can so derive its service, port and
// index, even an agent that finds nothing but the ID on a running process (journal/replacement.md).
const (
	replacementShift = 26
	// MaxReplacementNumber bounds the replacements that one instance has at a time.
	MaxReplacementNumber = 1<<(32-replacementShift) - 2
	// MaxPlanInstanceID is the highest ID that a row of a plan can have.
	MaxPlanInstanceID InstanceID = 1<<replacementShift - 1
)

// NewReplacementID returns the ID of a replacement. number is 1 to MaxReplacementNumber.
func NewReplacementID(original InstanceID, number int) InstanceID {
	return InstanceID(number)<<replacementShift | original
}

// IsReplacement reports whether the ID is that of a replacement, and so indexes no table.
func (id InstanceID) IsReplacement() bool { return id > MaxPlanInstanceID && !id.IsPreparation() }

// Original returns the ID of the row of the plan that a replacement or a preparation stands for. Any other ID is its own original.
func (id InstanceID) Original() InstanceID { return id & MaxPlanInstanceID }

// ReplacementNumber returns the number of NewReplacementID, or 0 for a row of the plan.
func (id InstanceID) ReplacementNumber() int { return int(id >> replacementShift) }

// NewReplacementOrdinal is NewReplacementID for the ordinals by which a history names instances. Number 0 gives original.
func NewReplacementOrdinal(original InstanceIndex, number int) InstanceIndex {
	return InstanceIndex(NewReplacementID(InstanceID(original), number))
}

// SplitOrdinal reverses NewReplacementOrdinal.
func SplitOrdinal(ordinal InstanceIndex) (original InstanceIndex, number int) {
	return InstanceIndex(InstanceID(ordinal).Original()), InstanceID(ordinal).ReplacementNumber()
}
