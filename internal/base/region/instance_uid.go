package region

// The fakes of a drill need this package to initialize before os, so it cannot import fmt or strings.
import (
	"slices"
	"strconv"
)

// InstanceUID identifies an instance within its service, whatever its index, machine and port. No cluster issues one twice.
type InstanceUID struct {
	// Series is 0 for the instances of the first plan that has UIDs. Otherwise it is derived from the ledger's generation, which
	// rises at each plan change and each lumen recover, and so separates the UIDs whose ordinals a lost or reclaimed plan had used.
	Series  Generation    `json:"series"`
	Ordinal InstanceIndex `json:"ordinal"`
}

// String returns uSERIES-ORDINAL, which is also valid as the id of an instance in a manifest.
func (u InstanceUID) String() string {
	return "u" + strconv.FormatUint(uint64(u.Series), 10) + "-" + strconv.FormatUint(uint64(u.Ordinal), 10)
}

// ParseInstanceUID reverses InstanceUID.String.
func ParseInstanceUID(text string) (uid InstanceUID, isValid bool) {
	separator := slices.Index([]byte(text), '-')
	if separator < 1 {
		return uid, false
	}
	// Text that does not parse, or overflows, differs from the result of String.
	series, _ := strconv.ParseUint(text[1:separator], 10, 64)
	ordinal, _ := strconv.ParseUint(text[separator+1:], 10, 64)
	uid = InstanceUID{Generation(series), InstanceIndex(ordinal)}
	return uid, uid.String() == text
}

// DirectoryChoice is an operator's decision about the data of an instance: the name of a directory on its machine, or one of the constants.
type DirectoryChoice string

// No directory has one of these names.
const (
	// ChoiceNewData permits an empty directory beside data of the service whose owner is unknown.
	ChoiceNewData DirectoryChoice = "new"
	// ChoiceChecked is ChoiceNewData, except that the instance takes a directory without an identity that has its port.
	ChoiceChecked DirectoryChoice = "checked"
)

// DirectoryDecision is a choice that applies to one launch. The zero value is none.
type DirectoryDecision struct {
	Choice     DirectoryChoice
	Generation Generation // of the ledger when it was made, which tells a repeated choice from one that has been applied
}
