package supervisor

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lumen/internal/region"
)

// A marker names the grant of a process. It is stored in two soft resource limits that Linux does
// not enforce, so descendants inherit it across fork, exec and setsid (journal/grant-marker.md):
//
//	RLIMIT_RSS    tag (2 bits), identity hash (40), boot ID hash (21), auxiliary (1)
//	RLIMIT_LOCKS  the complement of: instance (32), generation (32)
//
// Both values are huge, for the sake of programs that read them.
type marker struct {
	identity    identityHash
	boot        bootHash
	grant       region.Grant
	isAuxiliary bool // an exec probe or a stop_command
}

type (
	identityHash uint64
	bootHash     uint64
)

const (
	identityBits = 40
	bootBits     = 21
	tagShift     = identityBits + bootBits + 1
	markerTag    = 0b01 // also the version of the layout
	mainPIDTag   = 0b10 // in the hard RLIMIT_RSS, which must not be below the soft one
)

// markerResources is in the order of writing: the tag in RLIMIT_RSS makes a marker valid.
var markerResources = [2]int{unix.RLIMIT_LOCKS, unix.RLIMIT_RSS}

func hashIdentity(identity string) identityHash {
	return identityHash(hashText(identity, identityBits))
}

func hashBootID(bootID region.BootID) bootHash { return bootHash(hashText(string(bootID), bootBits)) }

func hashText(text string, bitCount int) uint64 {
	digest := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(digest[:]) >> (64 - bitCount)
}

func (s *Supervisor) buildMarker(grant region.Grant) marker {
	return marker{identity: s.identity, boot: s.boot, grant: grant}
}

// encode returns the soft limits of markerResources.
func (m marker) encode() [2]uint64 {
	owner := markerTag<<tagShift | uint64(m.identity)<<(bootBits+1) | uint64(m.boot)<<1
	if m.isAuxiliary {
		owner |= 1
	}
	return [2]uint64{^(uint64(m.grant.Instance)<<32 | uint64(m.grant.Generation)), owner}
}

// decodeMarker returns the zero marker if limits hold none.
func decodeMarker(limits [2]uint64) marker {
	grant, owner := ^limits[0], limits[1]
	if owner>>tagShift != markerTag {
		return marker{}
	}
	return marker{
		identity:    identityHash(owner >> (bootBits + 1) & (1<<identityBits - 1)),
		boot:        bootHash(owner >> 1 & (1<<bootBits - 1)),
		grant:       region.Grant{Instance: region.InstanceID(grant >> 32), Generation: region.Generation(grant)},
		isAuxiliary: owner&1 != 0,
	}
}

// readMarker returns the marker of a process or zombie, or the zero marker if it has none.
func readMarker(pid int) (marker, error) {
	var limits [2]uint64
	for index, resource := range markerResources {
		var limit unix.Rlimit
		if err := unix.Prlimit(pid, resource, nil, &limit); isDenied(err) {
			return readMarkerOfOtherUser(pid)
		} else if err != nil {
			return marker{}, err
		}
		limits[index] = limit.Cur
	}
	return decodeMarker(limits), nil
}

// readMarkerOfOtherUser reads /proc/PID/limits, which is slower than prlimit but world-readable.
func readMarkerOfOtherUser(pid int) (marker, error) {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return marker{}, err
	}
	limits, err := entry.Limits()
	if isDenied(err) { // /proc is mounted with hidepid
		return marker{}, nil
	}
	return decodeMarker([2]uint64{limits.FileLocks, limits.ResidentSet}), err
}

// runMarked calls fork while this process itself carries m, so that the child is marked from its
// first instruction. Limits are process-wide: the caller holds children.mutex.
func runMarked(m marker, fork func() error) error {
	for index, value := range m.encode() {
		resource := markerResources[index]
		var original unix.Rlimit
		if err := unix.Prlimit(0, resource, &unix.Rlimit{Cur: value, Max: unix.RLIM_INFINITY}, &original); err != nil {
			return fmt.Errorf("the hard RLIMIT_RSS and RLIMIT_LOCKS (ulimit -Hm, -Hx) must be unlimited: %w", err)
		}
		defer unix.Prlimit(0, resource, &original, nil) //nolint:errcheck // lowering a hard limit cannot fail
	}
	return fork()
}

// writeMainPID stores the PID of a new main process in its own hard RLIMIT_RSS. Without a record,
// this distinguishes it from a descendant that leads another session.
func writeMainPID(pid int, m marker) error {
	return unix.Prlimit(pid, unix.RLIMIT_RSS, &unix.Rlimit{Cur: m.encode()[1], Max: mainPIDTag<<tagShift | uint64(pid)}, nil)
}

// hasOtherMainPID reports whether pid inherited the value of writeMainPID from an ancestor.
func hasOtherMainPID(pid int) bool {
	var limit unix.Rlimit
	err := unix.Prlimit(pid, unix.RLIMIT_RSS, nil, &limit)
	return err == nil && limit.Max>>tagShift == mainPIDTag && uint32(limit.Max) != uint32(pid)
}
