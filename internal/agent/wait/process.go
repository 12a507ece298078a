package wait

import (
	"os"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/base/region"
)

// Process identifies a process to another one with the same BootID and PIDNamespace.
type Process struct {
	BootID       region.BootID `json:"boot_id"`
	PIDNamespace string        `json:"pid_namespace"`
	PID          int           `json:"pid"`
	StartTicks   uint64        `json:"start_ticks"`
}

// ReadProcess returns the zero value if pid is not visible.
func ReadProcess(bootID region.BootID, pid int) Process {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Process{}
	}
	stat, err := process.Stat()
	if err != nil {
		return Process{}
	}
	return Process{bootID, readPIDNamespace(), pid, stat.Starttime}
}

// IsLocal reports whether PID has the same meaning for this process.
func (p Process) IsLocal(bootID region.BootID) bool {
	return p.PID > 0 && p.BootID == bootID && p.PIDNamespace == readPIDNamespace()
}

func readPIDNamespace() string {
	name, _ := os.Readlink("/proc/self/ns/pid") // it is empty on a kernel without PID namespaces
	return name
}
