package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

// Release fef1084 named the directory of a replacement SERVICE-PORT-replacement-N, and saved no name. N counted the
// lower IDs that the agent process knew at the launch. A replacement that it launched keeps that directory.

// legacyPathPattern matches a path in such a directory. Its group is the name.
var legacyPathPattern = regexp.MustCompile(`/instances/([^/]+-\d+-replacement-\d+)/data(?:/|$)`)

func (s *Spec) formatLegacyPrefix() string { return s.formatDirectoryPrefix() + "replacement-" }

// findLegacyDirectory returns the directory of a replacement whose record names none, or "". pids carry its marker.
func (s *Supervisor) findLegacyDirectory(state savedState, states map[region.InstanceID]savedState, pids []int) string {
	for _, pid := range pids {
		if name := readLegacyDirectory(pid); name != "" {
			return name
		}
	}
	r, prefix, number := state.record, s.readLegacyPrefix(state), 0
	for id, other := range states {
		if id.IsReplacement() && id < r.Instance && other.record.Generation <= r.Generation && s.readLegacyPrefix(other) == prefix {
			number++
		}
	}
	for ; prefix != "" && number >= 0; number-- {
		name := fmt.Sprint(prefix, number)
		if _, err := os.Stat(filepath.Join(s.getInstancesDirectory(), name)); err == nil {
			return name
		}
	}
	return ""
}

// readLegacyPrefix returns "" if the settings of the grant are lost.
func (s *Supervisor) readLegacyPrefix(state savedState) string {
	if state.spec == nil {
		state.spec = s.readSettings(state.record)
	}
	if state.spec == nil {
		return ""
	}
	return state.spec.formatLegacyPrefix()
}

// readLegacyDirectory also tries the working directory of pid, because a process may overwrite its environment.
func readLegacyDirectory(pid int) string {
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
	workingDirectory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
	paths := slices.DeleteFunc(strings.Split(string(environment), "\x00"), func(variable string) bool { return !strings.HasPrefix(variable, "LUMEN_DATA_DIRECTORY=") })
	for _, path := range append(paths, workingDirectory) {
		if match := legacyPathPattern.FindStringSubmatch(path); match != nil {
			return match[1]
		}
	}
	return ""
}

// findInheritedLegacyDirectory returns the legacy directory of the previous attempt of a replacement, or "" if it had
// none or another attempt uses it.
func (s *Supervisor) findInheritedLegacyDirectory(instance region.InstanceID) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, spec := s.attempts[instance], s.getSpecs()[instance]
	if previous == nil || !strings.HasPrefix(previous.paths.directoryName, spec.formatLegacyPrefix()) ||
		slices.ContainsFunc(s.listDirectoryUsers(previous.paths.directoryName), func(user *attempt) bool { return user != previous }) {
		return ""
	}
	return previous.paths.directoryName
}
