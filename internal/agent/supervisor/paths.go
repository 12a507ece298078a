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
}

// nameInstanceDirectories names each directory SERVICE-PORT-OCCURRENCE, after the instance that first had it.
// An instance therefore keeps its data when its index, its ID or its port changes.
func nameInstanceDirectories(specs map[region.InstanceID]Spec) map[region.InstanceID]string {
	names := make(map[region.InstanceID]string, len(specs))
	occurrences := map[string]int{}
	for _, instance := range slices.Sorted(maps.Keys(specs)) {
		prefix := fmt.Sprintf("%s-%d", strings.ToLower(specs[instance].ServiceName), specs[instance].Port)
		if instance.IsReplacement() { // it must not leave files where a later plan declares an instance
			prefix += "-replacement"
		}
		names[instance] = fmt.Sprintf("%s-%d", prefix, occurrences[prefix])
		occurrences[prefix]++
	}
	ownNames := maps.Clone(names)
	for instance, spec := range specs {
		if spec.InheritsDirectory {
			names[instance] = ownNames[spec.DirectoryOwner]
		}
	}
	return names
}

func (s *Supervisor) buildPaths(instance region.InstanceID) instancePaths {
	statePrefix := filepath.Join(s.config.Directory, stateDirectoryName, fmt.Sprint(instance))
	directory := filepath.Join(s.config.Directory, "instances", s.specs.Load().directoryNames[getDirectoryUser(instance)])
	return instancePaths{
		record:        statePrefix + recordSuffix,
		success:       statePrefix + ".success",
		log:           filepath.Join(directory, "output.log"),
		dataDirectory: filepath.Join(directory, "data"),
	}
}
