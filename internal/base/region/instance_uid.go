package region

import (
	"fmt"
	"strings"
)

// InstanceUID identifies an instance within its service, whatever its index, machine and port. No cluster issues one twice.
type InstanceUID struct {
	// Series is 0 for the instances of the first plan that has UIDs. Otherwise it is derived from the ledger's generation, which
	// rises at each plan change and each lumen recover, and so separates the UIDs whose ordinals a lost or reclaimed plan had used.
	Series  Generation
	Ordinal InstanceIndex
}

// String returns uSERIES-ORDINAL, which is also valid as the id of an instance in a manifest.
func (u InstanceUID) String() string { return fmt.Sprintf("u%d-%d", u.Series, u.Ordinal) }

// ParseInstanceUID reverses InstanceUID.String.
func ParseInstanceUID(text string) (uid InstanceUID, isValid bool) {
	if !strings.HasPrefix(text, "u") {
		return uid, false
	}
	_, err := fmt.Sscanf(text, "u%d-%d", &uid.Series, &uid.Ordinal)
	return uid, err == nil && uid.String() == text
}
