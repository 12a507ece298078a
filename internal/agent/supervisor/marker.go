package supervisor

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/region"
)

// A marker names the grant of a process. It is stored in resource limits, so descendants inherit it
// across fork, exec and setsid (journal/grant-marker.md). Its two words are too large to limit anything:
//
//	grant word  the complement of: instance (32 bits), generation (32)
//	owner word  tag (2), identity hash (40), boot ID hash (21), auxiliary (1)
//
// markMainProcess stores them in the soft RLIMIT_LOCKS and RLIMIT_RSS, and a copy in RLIMIT_RTTIME.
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
	mainPIDTag   = 0b10 // see markMainProcess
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

// encode returns the grant word and the owner word.
func (m marker) encode() [2]uint64 {
	owner := markerTag<<tagShift | uint64(m.identity)<<(bootBits+1) | uint64(m.boot)<<1
	if m.isAuxiliary {
		owner |= 1
	}
	return [2]uint64{^(uint64(m.grant.Instance)<<32 | uint64(m.grant.Generation)), owner}
}

// decodeMarker returns the zero marker if words hold none.
func decodeMarker(words [2]uint64) marker {
	grant, owner := ^words[0], words[1]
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
	// RLIMIT_RTTIME is read last because markMainProcess writes it before it reuses RLIMIT_RSS.
	var limits [3]unix.Rlimit
	for index, resource := range [...]int{unix.RLIMIT_LOCKS, unix.RLIMIT_RSS, unix.RLIMIT_RTTIME} {
		if err := unix.Prlimit(pid, resource, nil, &limits[index]); isDenied(err) {
			return readMarkerOfOtherUser(pid)
		} else if err != nil {
			return marker{}, err
		}
	}
	return selectMarker(limits[0], limits[1], limits[2]), nil
}

func selectMarker(locks, residentSet, realTime unix.Rlimit) marker {
	return cmp.Or(decodeMarker([2]uint64{realTime.Max, realTime.Cur}), decodeMarker([2]uint64{locks.Cur, residentSet.Cur}))
}

// readMarkerOfOtherUser reads /proc/PID/limits, which is slower than prlimit but world-readable.
// The procfs package omits hard limits.
func readMarkerOfOtherUser(pid int) (marker, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/limits", pid))
	if isDenied(err) || err != nil && isHidden(pid) { // /proc is mounted with hidepid
		return marker{}, nil
	}
	table := strings.ReplaceAll(string(content), "unlimited", fmt.Sprint(uint64(unix.RLIM_INFINITY)))
	parseRow := func(name string) (limit unix.Rlimit) {
		_, row, _ := strings.Cut(table, name)
		_, _ = fmt.Sscan(row, &limit.Cur, &limit.Max) // the file is empty once the process is reaped
		return limit
	}
	return selectMarker(parseRow("Max file locks"), parseRow("Max resident set"), parseRow("Max realtime timeout")), err
}

func checkMarkerLimits() error {
	for _, resource := range markerResources {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) != nil || limit.Max != unix.RLIM_INFINITY {
			return errors.New("the hard RLIMIT_RSS and RLIMIT_LOCKS (ulimit -Hm, -Hx) must be unlimited")
		}
	}
	return nil
}

// markMainProcess marks a child before it may run its command. If the hard limit permits, the marker
// is copied to RLIMIT_RTTIME, which su and "ulimit -m" do not reset. RLIMIT_RSS then takes the PID,
// which distinguishes the process from its descendants.
func markMainProcess(pid int, m marker) error {
	words := m.encode()
	for index, resource := range markerResources {
		if err := unix.Prlimit(pid, resource, &unix.Rlimit{Cur: words[index], Max: unix.RLIM_INFINITY}, nil); err != nil {
			return fmt.Errorf("mark the process: %w", err)
		}
	}
	if unix.Prlimit(pid, unix.RLIMIT_RTTIME, &unix.Rlimit{Max: words[0], Cur: words[1]}, nil) == nil {
		_ = unix.Prlimit(pid, unix.RLIMIT_RSS, &unix.Rlimit{Cur: mainPIDTag<<tagShift | uint64(pid), Max: unix.RLIM_INFINITY}, nil) // as above
	}
	return nil
}

// readMainPID returns the PID that markMainProcess gave to pid or an ancestor, or 0 if that is unknown.
func readMainPID(pid int) int {
	var limit unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_RSS, nil, &limit) != nil || limit.Cur>>tagShift != mainPIDTag {
		return 0
	}
	return int(uint32(limit.Cur))
}

// hasOtherMainPID reports whether pid is known to be a descendant of a main process.
func hasOtherMainPID(pid int) bool {
	mainPID := readMainPID(pid)
	return mainPID != 0 && mainPID != pid
}

// LeaveInstance removes this process from the instance that it descends from, such as an sshd, so that no stop reaches it.
func LeaveInstance() error {
	if inherited, err := readMarker(0); err != nil || inherited == (marker{}) {
		return err
	}
	if readMainPID(0) == readSessionID(0) {
		_, _ = unix.Setsid() // fails for a group leader, such as the main process itself
	}
	// Only the soft limits change, since raising a hard one needs CAP_SYS_RESOURCE.
	for _, resource := range [...]int{unix.RLIMIT_RSS, unix.RLIMIT_LOCKS, unix.RLIMIT_RTTIME} {
		var limit unix.Rlimit
		err := unix.Getrlimit(resource, &limit)
		if limit.Cur = limit.Max; limit.Cur>>tagShift == markerTag {
			limit.Cur = markerTag<<tagShift - 1
		}
		if err == nil {
			err = unix.Setrlimit(resource, &limit)
		}
		if err != nil {
			return fmt.Errorf("remove the inherited marker from resource limit %d: %w", resource, err)
		}
	}
	return nil
}
