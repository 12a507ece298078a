package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/agent/instancedir"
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

// nameOwnDirectories gives each row the default name SERVICE-PORT-OCCURRENCE. A plan keeps the occurrence of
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

// listDirectoryRequests completes the request of each spec.
func listDirectoryRequests(specs map[region.InstanceID]Spec) (requests []instancedir.Request) {
	names := nameOwnDirectories(specs)
	for id, spec := range specs {
		r, owner := spec.Directory, id
		if spec.InheritsDirectory {
			owner = spec.DirectoryOwner
		}
		r.Instance, r.Service, r.DefaultName = id, strings.ToLower(spec.ServiceName), cmp.Or(r.DefaultName, names[owner])
		requests = append(requests, r)
	}
	return requests
}

// getDirectoryName returns the directory that an instance gets under the active plan, or "" if that lacks it.
func (s *Supervisor) getDirectoryName(instance region.InstanceID) string {
	name, _ := s.directories.GetDirectory(getDirectoryUser(instance))
	return name
}

// claimDataDirectory is prepareDataDirectory for a launch.
func (a *attempt) claimDataDirectory() error {
	if !strings.HasPrefix(a.paths.directoryName, a.spec.formatLegacyPrefix()) {
		store, user := a.supervisor.directories, getDirectoryUser(a.grant.Instance)
		if err := store.Claim(user, a.paths.directoryName); errors.Is(err, instancedir.ErrReassigned) {
			return errLaunchBlocked // the next grant gets that directory
		} else if err != nil {
			return err
		}
		if err := store.RecordLaunch(user, a.paths.directoryName, a.grant.Generation); err != nil {
			return err
		}
	}
	return a.prepareDataDirectory()
}

func (s *Supervisor) getInstancesDirectory() string {
	return filepath.Join(s.config.Directory, "instances")
}

// buildPaths uses the directory of the active plan. An attempt has that of its record.
func (s *Supervisor) buildPaths(instance region.InstanceID) instancePaths {
	return s.buildRecordPaths(record{Instance: instance, DirectoryName: s.getDirectoryName(instance)})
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
		dataDirectory: filepath.Join(directory, instancedir.DataDirectory),
		directoryName: r.DirectoryName,
	}
}
