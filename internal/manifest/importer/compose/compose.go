// Package compose imports a Docker Compose project.
package compose

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// Options mirrors the options of docker compose.
type Options struct {
	Files []string // later ones override earlier ones
	// NoOverride leaves out the override file beside a single file of a default name.
	NoOverride  bool
	Profiles    []string
	ProjectName string
	EnvFiles    []string // by default, .env beside the first file
	// Variables override the env files, and become the env of every service.
	Variables map[string]string
}

type translator struct {
	manifest.Import
	options Options
	errors  input.ErrorList
	sources *sources
	project *types.Project
	// usedPWD is the value of the variable PWD, if the project depends on it.
	usedPWD string
	// These hold the services whose completion or health another one waits for.
	isOneshot, mustBeHealthy map[string]bool
	// activatedServices are imported although their profiles are not active.
	activatedServices []string
	cycleMembers      []types.ServiceConfig
}

// Import reads a project.
func Import(ctx context.Context, options Options) (*manifest.Import, error) {
	t := &translator{Import: manifest.Import{IsPerHost: true}, options: options, isOneshot: map[string]bool{}, mustBeHealthy: map[string]bool{}}
	if err := t.selectFiles(); err != nil {
		return nil, err
	}
	t.sources = readSources(t.options.Files, &t.errors)
	if t.errors.Err() != nil {
		return nil, t.errors.Err()
	}
	t.InputPaths = slices.AppendSeq(append(t.InputPaths, options.EnvFiles...), maps.Keys(t.sources.services))
	if err := runWithinLimit(computeLoadLimit(t.sources.countServices()), options.Files[0], func() (err error) {
		t.project, err = t.loadProject(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	t.selectServices()
	if count := len(t.cycleMembers) + len(t.activatedServices); count > maxOverriddenServices {
		t.AddNotef(input.Position{File: options.Files[0]}, "docker compose will refuse the project: %d services are on cycles or required from inactive "+
			"profiles, which exceeds the limit of %d; remove the cycles, or pass --profile", count, maxOverriddenServices)
		t.cycleMembers, t.activatedServices = nil, nil
	}
	for _, service := range t.project.Services {
		for name, dependency := range service.DependsOn {
			t.isOneshot[name] = t.isOneshot[name] || dependency.Condition == types.ServiceConditionCompletedSuccessfully
			t.mustBeHealthy[name] = t.mustBeHealthy[name] || dependency.Condition == types.ServiceConditionHealthy
		}
	}
	prefix, err := t.buildProjectCommand()
	if err != nil {
		return nil, err
	}
	for _, name := range t.project.ServiceNames() {
		t.translateService(t.project.Services[name], prefix)
	}
	return &t.Import, t.errors.Err()
}

// selectServices adds the services of inactive profiles that others require, and removes those without replicas.
func (t *translator) selectServices() {
	for queue := t.project.ServiceNames(); len(queue) > 0; queue = queue[1:] {
		dependencies := t.project.Services[queue[0]].DependsOn
		for _, name := range slices.Sorted(maps.Keys(dependencies)) {
			if service, isDisabled := t.project.DisabledServices[name]; isDisabled && dependencies[name].Required {
				t.AddNotef(t.sources.locateKey(name, "profiles"), "%s is imported although its profile is not active, because %s requires it", name, queue[0])
				delete(t.project.DisabledServices, name)
				t.project.Services[name], queue = service, append(queue, name)
				t.activatedServices = append(t.activatedServices, name)
			}
		}
	}
	t.cycleMembers = listCycleMembers(t.project.Services)
	for name, service := range t.project.DisabledServices {
		t.AddNotef(t.sources.locateKey(name, "profiles"), "%s and its edges are left out; --profile %s imports it", name, service.Profiles[0])
	}
	for name, service := range t.project.Services {
		if service.GetScale() <= 0 {
			t.AddNotef(t.sources.locateKey(name), "%s and its edges are left out, because it has no replicas", name)
			delete(t.project.Services, name)
			t.project.DisabledServices[name] = service
		}
	}
}

func (t *translator) translateService(source types.ServiceConfig, composeCommand []string) {
	service := t.AddService(source.Name, t.sources.locateKey(source.Name))
	service.ReplicaCount = min(source.GetScale(), manifest.MaxInstances+1)
	added := t.buildOverrides(source)
	service.Port = t.selectPort(source, added)
	t.translateLaunch(service, source, added.wrapCommand(composeCommand))
	for _, name := range slices.Sorted(maps.Keys(source.DependsOn)) {
		t.translateDependency(service, name, source.DependsOn[name])
	}
	t.noteOutsideReferences(source)
	if source.Restart != "" && source.Restart != types.RestartPolicyNo {
		t.AddNotef(t.sources.locateKey(source.Name, "restart"), `with restart: %s, Docker starts %s without a grant; set it to "no"`, source.Restart, source.Name)
	} else if source.Deploy != nil && source.Deploy.RestartPolicy != nil && source.Deploy.RestartPolicy.Condition != "none" {
		t.AddNotef(t.sources.locateKey(source.Name, "deploy", "restart_policy"), "with a restart_policy, Docker starts %s without a grant; remove it", source.Name)
	}
}

func (t *translator) translateDependency(service *manifest.ImportedService, name string, dependency types.ServiceDependency) {
	position := t.sources.locateDependency(service.Name, name)
	target, isActive := t.project.Services[name]
	switch _, isDisabled := t.project.DisabledServices[name]; {
	case !isActive && !isDisabled && dependency.Required:
		t.errors.Addf(position, "service %q depends on the undefined service %.80q", service.Name, name)
		return
	case !isActive:
		t.AddEdgeNotef(position, service.Name, name, "dropped, because the dependency is not imported")
		return
	case t.isOneshot[name] && dependency.Condition != types.ServiceConditionCompletedSuccessfully:
		t.AddEdgeNotef(position, service.Name, name, "stricter than %s: it waits for completion, as another dependent does", dependency.Condition)
	case dependency.Condition == types.ServiceConditionStarted && getHealthTest(target) != nil:
		t.AddEdgeNotef(position, service.Name, name, "stricter than service_started: it waits for the health check")
	case dependency.Condition == types.ServiceConditionHealthy && getHealthTest(target) == nil:
		t.AddEdgeNotef(position, service.Name, name, "the files have no health check, so the probe relies on that of the image")
	}
	if !dependency.Required {
		t.AddEdgeNotef(position, service.Name, name, "soft, because with required: false Compose continues if the dependency fails")
	}
	service.DependsOn = append(service.DependsOn, manifest.ImportedDependency{Service: name, Soft: !dependency.Required, Position: position})
}

func (t *translator) noteOutsideReferences(source types.ServiceConfig) {
	referencesByKey := listImplicitReferences(source)
	referencesByKey["external_links"] = source.ExternalLinks
	for key, references := range referencesByKey {
		for _, reference := range references {
			if key == "external_links" || strings.HasPrefix(reference, types.ContainerPrefix) {
				t.AddEdgeNotef(t.sources.locateKey(source.Name, key), source.Name, reference, "dropped, because %s names a container and no service", key)
			}
		}
	}
}
