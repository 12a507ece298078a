package region

// preparationNumber takes the place of a replacement's number in the ID of a preparation. Grants, reports,
// inventories and the markers of processes then carry a preparation as they do an instance (journal/preparation.md).
const preparationNumber = MaxReplacementNumber + 1

// PreparationID returns the ID of the preparation of id, which is a row of the plan. Original reverses it.
func (id InstanceID) PreparationID() InstanceID { return preparationNumber<<replacementShift | id }

// IsPreparation reports whether the ID is that of a preparation, and so indexes no table.
func (id InstanceID) IsPreparation() bool { return id>>replacementShift == preparationNumber }
