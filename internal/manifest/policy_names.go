package manifest

// String returns the value as a manifest spells it.
func (t ServiceType) String() string { return serviceTypeNames[t] }

// String returns the value as a manifest spells it.
func (t StartTogether) String() string { return startTogetherNames[t] }

// String returns the value as a manifest spells it.
func (r ReplacePolicy) String() string { return replacePolicyNames[r] }
