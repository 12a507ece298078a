package compose

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"
	"gonum.org/v1/gonum/graph/simple"
	"gonum.org/v1/gonum/graph/topo"
)

// These are the file names that docker compose reads without --file, in its order of preference.
var (
	defaultFileNames  = []string{"compose.yaml", "compose.yml", "docker-compose.yml", "docker-compose.yaml"}
	overrideFileNames = []string{"compose.override.yml", "compose.override.yaml", "docker-compose.override.yml", "docker-compose.override.yaml"}
)

// findOverrideFile returns the file that docker compose would add to a main file in directory, or "".
func findOverrideFile(directory string) string {
	for _, name := range overrideFileNames {
		path := filepath.Join(directory, name)
		if _, err := os.Stat(path); err == nil {
			return path
		}
	}
	return ""
}

// buildProjectCommand returns docker compose with the options that select the project.
func (t *translator) buildProjectCommand() ([]string, error) {
	command := []string{"docker", "compose", "--project-name", t.project.Name}
	if t.usedPWD != "" { // a shell would reset a PWD of the service's env to the instance's directory
		command = append([]string{"env", "PWD=" + t.usedPWD}, command...)
	}
	for index, path := range slices.Concat(t.options.Files, t.options.EnvFiles) {
		absolute, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		if index < len(t.options.Files) {
			command = append(command, "--file", absolute)
		} else {
			command = append(command, "--env-file", absolute)
		}
	}
	for _, profile := range t.options.Profiles {
		command = append(command, "--profile", profile)
	}
	return command, nil
}

// overrides has YAML values by service and key, which a command adds to the project's files.
type overrides map[string]map[string]string

const (
	resetValue = "!reset null"
	// maxOverriddenServices bounds one argument of every command, which Linux limits to 128 KiB.
	maxOverriddenServices = 500
)

func (o overrides) setValue(service, key, value string) {
	if o[service] == nil {
		o[service] = map[string]string{}
	}
	o[service][key] = value
}

func (o overrides) replaceValue(service, key string, value any) {
	encoded, _ := json.Marshal(value) // it gets only maps, lists and strings
	o.setValue(service, key, "!override "+strings.ReplaceAll(string(encoded), "$", "$$"))
}

// wrapCommand passes the overrides to docker compose as a last file, on its standard input.
func (o overrides) wrapCommand(command []string) []string {
	if len(o) == 0 {
		return command
	}
	var services []string
	for _, name := range slices.Sorted(maps.Keys(o)) {
		var values []string
		for _, key := range slices.Sorted(maps.Keys(o[name])) {
			values = append(values, key+": "+o[name][key])
		}
		services = append(services, fmt.Sprintf("%q: {%s}", name, strings.Join(values, ", ")))
	}
	return slices.Concat([]string{"sh", "-c", `printf %s "$0" | "$@"`, "services: {" + strings.Join(services, ", ") + "}"}, command, []string{"--file", "-"})
}

// buildOverrides returns what docker compose needs to accept the project for a command on source. It
// refuses a whole project for one cycle, and for one required service whose profile is not active.
// Neither depends_on nor profiles is part of a container's configuration, so none is created again.
func (t *translator) buildOverrides(source types.ServiceConfig) overrides {
	added := overrides{}
	for _, name := range t.activatedServices {
		added.setValue(name, "profiles", resetValue)
	}
	for _, member := range t.cycleMembers {
		added.setValue(member.Name, "depends_on", resetValue)
		if member.Name == source.Name {
			continue
		}
		for key, references := range listImplicitReferences(member) {
			if len(references) > 0 && references[0] != "" {
				added.setValue(member.Name, key, resetValue)
			}
		}
	}
	if providers := t.listProviders(source); len(providers) > 0 {
		for name := range source.DependsOn {
			if _, isActive := t.project.Services[name]; isActive {
				added.setValue(name, "depends_on", resetValue)
			}
		}
		added.replaceValue(source.Name, "depends_on", providers)
	}
	return added
}

// listProviders returns the provider services that source depends on. They set variables of its
// container, and only within the same run of docker compose.
func (t *translator) listProviders(source types.ServiceConfig) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(source.DependsOn)), func(name string) bool { return t.project.Services[name].Provider == nil })
}

// listImplicitReferences returns the values of the keys that can add to depends_on.
func listImplicitReferences(source types.ServiceConfig) map[string][]string {
	return map[string][]string{
		"links": source.Links, "volumes_from": source.VolumesFrom, "network_mode": {source.NetworkMode},
		"ipc": {source.Ipc}, "pid": {source.Pid}, "uts": {source.Uts}, "cgroup": {source.Cgroup},
	}
}

func listCycleMembers(services types.Services) (members []types.ServiceConfig) {
	names, dependencies := slices.Sorted(maps.Keys(services)), simple.NewDirectedGraph()
	for from, name := range names {
		for target := range services[name].DependsOn {
			switch to, isActive := slices.BinarySearch(names, target); {
			case !isActive:
			case from == to:
				members = append(members, services[name])
			default:
				dependencies.SetEdge(simple.Edge{F: simple.Node(from), T: simple.Node(to)})
			}
		}
	}
	for _, component := range topo.TarjanSCC(dependencies) {
		for _, node := range component {
			if len(component) > 1 {
				members = append(members, services[names[node.ID()]])
			}
		}
	}
	return members
}
