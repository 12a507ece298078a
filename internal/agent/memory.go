package agent

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// UnmapStartupPages drops the read-only pages that this process has mapped from files; each returns
// from the page cache on its next use. The initializers of packages that only other commands use touch
// much of the executable, which would stay in the agent's resident set (journal/agent-memory.md).
func UnmapStartupPages() error {
	mappings, err := os.ReadFile("/proc/self/smaps")
	var start, end uintptr
	var isReadOnlyFile bool
	for line := range strings.Lines(string(mappings)) {
		switch fields := strings.Fields(line); {
		case !strings.HasSuffix(fields[0], ":"): // START-END PERMISSIONS OFFSET DEVICE INODE PATH
			_, scanErr := fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			isReadOnlyFile = scanErr == nil && strings.HasPrefix(fields[1], "r-") && fields[4] != "0"
		case isReadOnlyFile && fields[0] == "Anonymous:" && fields[1] == "0": // Relocations would be lost.
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED); errno != 0 {
				err = errors.Join(err, errno)
			}
		}
	}
	return err
}
