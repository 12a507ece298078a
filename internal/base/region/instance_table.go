package region

// InstanceTable has a row for each instance of a plan, and for each replacement that has been looked up.
// The zero value is empty.
type InstanceTable[Row any] struct {
	Declared     []Row // indexed by InstanceID
	replacements map[InstanceID]*Row
}

// Extend adds zero rows until there are instanceCount declared ones.
func (t *InstanceTable[Row]) Extend(instanceCount int) {
	t.Declared = append(t.Declared, make([]Row, instanceCount-len(t.Declared))...)
}

// Get returns the row of id, which it creates for a new replacement. Extend invalidates the result.
func (t *InstanceTable[Row]) Get(id InstanceID) *Row {
	if !id.IsReplacement() {
		return &t.Declared[id]
	}
	if t.replacements == nil {
		t.replacements = map[InstanceID]*Row{}
	}
	if t.replacements[id] == nil {
		t.replacements[id] = new(Row)
	}
	return t.replacements[id]
}
