package protocolsim

import (
	"os"
	"slices"
	"strings"
)

// isPending reports whether PENDING_FAULTS, a comma-separated list, enables a fault that the product does not survive yet.
func isPending(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("PENDING_FAULTS"), ","), name)
}
