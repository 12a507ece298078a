package clock

import (
	"fmt"
	"os"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// ReadBootID returns the kernel's boot ID. Two instants are comparable if they were read under the same one.
func ReadBootID() (region.BootID, error) {
	content, err := os.ReadFile(bootIDPath)
	if err != nil {
		return "", fmt.Errorf("read the boot ID: %w", err)
	}
	return region.BootID(strings.TrimSpace(string(content))), nil
}
