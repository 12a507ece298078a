package supervisor

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	stateDirectoryName = "state"
	recordSuffix       = ".record"
	directoryMode      = 0o700
	fileMode           = 0o600
)

// instancePaths locates the files of one instance.
type instancePaths struct {
	record        string
	success       string
	log           string
	dataDirectory string
	directoryName string // of the parent of log and dataDirectory
}

// nameOwnDirectories names the directory of each row SERVICE-PORT-OCCURRENCE. A plan keeps the occurrence of
// every row that is in use. That of a replacement is SERVICE-rINDEX, which fits in 255 bytes and is no row's name.
func nameOwnDirectories(specs map[region.InstanceID]Spec) map[region.InstanceID]string {
	names := make(map[region.InstanceID]string, len(specs))
	occurrences := map[string]int{}
	for _, instance := range slices.Sorted(maps.Keys(specs)) {
		spec := specs[instance]
		if instance.IsReplacement() {
			names[instance] = spec.formatReplacementDirectory()
			continue
		}
		prefix := spec.formatDirectoryPrefix()
		names[instance] = fmt.Sprint(prefix, occurrences[prefix])
		occurrences[prefix]++
	}
	return names
}

func (s *Spec) formatReplacementDirectory() string {
	return fmt.Sprintf("%s-r%d", strings.ToLower(s.ServiceName), s.Index)
}

func (s *Spec) formatDirectoryPrefix() string {
	return fmt.Sprintf("%s-%d-", strings.ToLower(s.ServiceName), s.Port)
}

// getDirectoryName returns the directory that spec gives to instance, or "" if the table lacks its owner.
func (t *specTable) getDirectoryName(instance region.InstanceID, spec Spec) string {
	if spec.InheritsDirectory {
		return t.ownDirectoryNames[spec.DirectoryOwner]
	}
	return t.ownDirectoryNames[getDirectoryUser(instance)]
}

func (s *Supervisor) getInstancesDirectory() string {
	return filepath.Join(s.config.Directory, "instances")
}

// buildPaths uses the directory of the active plan. An attempt has that of its record.
func (s *Supervisor) buildPaths(instance region.InstanceID) instancePaths {
	table := s.specs.Load()
	return s.buildRecordPaths(record{Instance: instance, DirectoryName: table.getDirectoryName(instance, table.specs[getDirectoryUser(instance)])})
}

// findLogPath prefers the log of the instance's newest attempt.
func (s *Supervisor) findLogPath(instance region.InstanceID) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a := s.attempts[instance]; a != nil && a.paths.directoryName != "" {
		return a.paths.log
	}
	return s.buildPaths(instance).log
}

// listDirectoryUsers returns the unfinished attempts that have a directory. The caller holds the mutex.
func (s *Supervisor) listDirectoryUsers(directoryName string) (users []*attempt) {
	for _, a := range s.attempts {
		select {
		case <-a.finished.done:
		default:
			if a.paths.directoryName == directoryName {
				users = append(users, a)
			}
		}
	}
	return users
}

func (s *Supervisor) buildRecordPaths(r record) instancePaths {
	statePrefix := filepath.Join(s.config.Directory, stateDirectoryName, fmt.Sprint(r.Instance))
	directory := filepath.Join(s.getInstancesDirectory(), r.DirectoryName)
	return instancePaths{
		record:        statePrefix + recordSuffix,
		success:       statePrefix + ".success",
		log:           filepath.Join(directory, "output.log"),
		dataDirectory: filepath.Join(directory, "data"),
		directoryName: r.DirectoryName,
	}
}
