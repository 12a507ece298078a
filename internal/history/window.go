package history

import "encoding/json"

// Two of the values of Window.State.
const (
	WindowDraining = "draining"
	WindowRemoved  = "removed"
)

// Window is the Detail of WindowChanged.
type Window struct {
	// IsOwn means that it limits the starts of the service itself, instead of those that need it.
	IsOwn    bool   `json:"is_own"`
	State    string `json:"state"` // draining, testing, confirmed or removed
	Limit    int    `json:"limit"`
	Evidence string `json:"evidence"`
}

// FormatDetail returns the Detail that ParseWindow reads.
func (w Window) FormatDetail() string {
	encoded, _ := json.Marshal(w) // its fields cannot fail
	return string(encoded)
}

// ParseWindow reverses FormatDetail.
func ParseWindow(detail string) (window Window, err error) {
	err = json.Unmarshal([]byte(detail), &window)
	return window, err
}
