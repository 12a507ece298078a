package supervisor

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

// Release fef1084 named the directory of a replacement SERVICE-PORT-replacement-N, and saved no name. N counted the
// lower IDs that the agent process knew at the launch. A replacement that it launched keeps that directory,
// and for later boots its present name becomes a symbolic link to it.

// legacyPathPattern matches a path in such a directory. Its group is the name.
var legacyPathPattern = regexp.MustCompile(`/instances/([^/]+-\d+-replacement-\d+)/data(?:/|$)`)

func (s *Spec) formatLegacyPrefix() string { return s.formatDirectoryPrefix() + "replacement-" }

// assignLegacyDirectories completes the states of the replacements of one boot. One that has ended gets no directory in
// which another may have run since.
func (s *Supervisor) assignLegacyDirectories(states map[region.InstanceID]savedState, marked map[marker][]int) {
	ranks, users := map[string]int{}, map[string][]record{}
	for _, id := range slices.Sorted(maps.Keys(states)) {
		if !id.IsReplacement() {
			continue
		}
		state := states[id]
		r := &state.record
		for _, pid := range marked[s.buildMarker(r.getGrant())] {
			if r.DirectoryName == "" {
				r.DirectoryName = readLegacyDirectory(pid)
			}
		}
		if spec := s.findSavedSpec(state); spec != nil {
			prefix := spec.formatLegacyPrefix()
			if r.DirectoryName == "" {
				r.DirectoryName = s.findLegacyDirectory(prefix, ranks[prefix])
			}
			ranks[prefix]++
		}
		states[id], users[r.DirectoryName] = state, append(users[r.DirectoryName], *r)
	}
	for _, records := range users {
		var keepers []savedState
		for _, r := range records {
			state := states[r.Instance]
			if !r.Phase.IsOpen() && slices.ContainsFunc(records, func(other record) bool { return other.Phase.IsOpen() || other.StartedAt > r.StartedAt }) {
				state.record.DirectoryName = ""
				states[r.Instance] = state
			} else {
				keepers = append(keepers, state)
			}
		}
		if spec := s.findSavedSpec(keepers[0]); spec != nil && len(keepers) == 1 {
			s.linkLegacyDirectory(spec, keepers[0].record.DirectoryName)
		}
	}
}

// findSavedSpec returns nil if the settings of the grant are lost.
func (s *Supervisor) findSavedSpec(state savedState) *Spec {
	if state.spec != nil {
		return state.spec
	}
	return s.readSettings(state.record)
}

// findLegacyDirectory returns the existing directory with the highest number up to rank, or "" if it is another replacement's.
func (s *Supervisor) findLegacyDirectory(prefix string, rank int) string {
	for number := rank; number >= 0; number-- {
		name := fmt.Sprint(prefix, number)
		if _, err := os.Stat(filepath.Join(s.getInstancesDirectory(), name)); err != nil {
			continue
		} else if !s.isLinkTarget(name) {
			return name
		}
		break
	}
	return ""
}

func (s *Supervisor) isLinkTarget(directoryName string) bool {
	entries, _ := os.ReadDir(s.getInstancesDirectory()) // a launch reports the failure
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		target, _ := os.Readlink(filepath.Join(s.getInstancesDirectory(), entry.Name())) // "" for a directory
		return target == directoryName
	})
}

// linkLegacyDirectory does nothing unless directoryName is a legacy name without a link.
func (s *Supervisor) linkLegacyDirectory(spec *Spec, directoryName string) {
	if !strings.HasPrefix(directoryName, spec.formatLegacyPrefix()) || s.isLinkTarget(directoryName) {
		return
	}
	parent, err := os.Open(s.getInstancesDirectory())
	if err == nil {
		err = errors.Join(os.Symlink(directoryName, filepath.Join(parent.Name(), spec.formatReplacementDirectory())), parent.Sync(), parent.Close())
	}
	if err != nil {
		s.config.Logger.Warn("cannot link the data directory of a replacement; it gets another after the next boot", "error", err)
	}
}

// readLegacyDirectory also tries the working directory of pid, because a process may overwrite its environment.
func readLegacyDirectory(pid int) string {
	workingDirectory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
	for _, path := range []string{readVariables(pid)["LUMEN_DATA_DIRECTORY"], workingDirectory} {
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
