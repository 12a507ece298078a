package wait

import (
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
)

// NetworkNamespace identifies that of a caller. A sandbox with its own kernel has another BootID, and its Inode means nothing on the host.
type NetworkNamespace struct {
	BootID region.BootID `json:"boot_id"`
	Inode  uint64        `json:"inode"`
}

// ReadNetworkNamespace returns that of this process, or the zero value.
func ReadNetworkNamespace(bootID region.BootID) NetworkNamespace {
	var status unix.Stat_t
	if unix.Stat("/proc/self/ns/net", &status) != nil {
		return NetworkNamespace{}
	}
	return NetworkNamespace{bootID, status.Ino}
}

// IsSeparate reports whether n is a namespace of the kernel with bootID, other than that of this process.
func (n NetworkNamespace) IsSeparate(bootID region.BootID) bool {
	return n.BootID == bootID && n != ReadNetworkNamespace(bootID)
}
