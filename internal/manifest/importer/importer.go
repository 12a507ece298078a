// Package importer turns what its subpackages read from other tools' files into a manifest. No
// importer uses the network or the environment, or runs anything that it reads.
package importer

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// BuildManifest gives the imported objects valid names and merges them with the base file, if basePath
// is not empty. It leaves the notes of imported sorted by position.
func BuildManifest(imported *manifest.Import, basePath string) (*manifest.Manifest, error) {
	defer sortNotes(imported)
	if len(imported.Services) == 0 && imported.Previous == nil {
		return nil, errors.New("the input declares no service to import")
	}
	renameServices(imported)
	for index := range imported.Machines {
		machine := &imported.Machines[index]
		machine.Name = input.ConvertName(machine.Name)
		if machine.Domain != "" {
			machine.Domain = input.ConvertName(machine.Domain)
		}
	}
	return manifest.Merge(imported, basePath)
}

func sortNotes(imported *manifest.Import) {
	slices.SortFunc(imported.Notes, func(a, b manifest.Note) int {
		return cmp.Or(strings.Compare(a.Position.File, b.Position.File), cmp.Compare(a.Position.Line, b.Position.Line),
			strings.Compare(a.From, b.From), strings.Compare(a.To, b.To), strings.Compare(a.Message, b.Message))
	})
	imported.Notes = slices.Compact(imported.Notes)
}

// renameServices also sorts, so that repeated imports differ only where their inputs do.
func renameServices(imported *manifest.Import) {
	slices.SortFunc(imported.Services, func(a, b *manifest.ImportedService) int { return strings.Compare(a.Name, b.Name) })
	owners := map[string]string{manifest.OrchestratorName: ""} // by lowercase new name
	for _, service := range imported.Services {
		if _, isTaken := owners[strings.ToLower(service.Name)]; !isTaken && input.IsValidName(service.Name) {
			owners[strings.ToLower(service.Name)] = service.Name
		}
	}
	newNames := map[string]string{}
	for _, service := range imported.Services {
		name := input.ConvertName(service.Name)
		if owner, isTaken := owners[strings.ToLower(name)]; isTaken && owner != service.Name {
			name = input.AddChecksum(name, service.Name)
		}
		owners[strings.ToLower(name)], newNames[service.Name] = service.Name, name
		if service.Type == manifest.TypeGated && name != input.ConvertName(service.Name) {
			imported.SetAsidef(service.Position, "%q is named %s; its lumen wait needs that name, as a pod's annotation lumen.example/service", service.Name, name)
		} else if name != strings.ReplaceAll(service.Name, "@", "_") {
			imported.AddNotef(service.Position, "%q is named %s", service.Name, name)
		}
	}
	for _, service := range imported.Services {
		service.Name = newNames[service.Name]
		for index := range service.DependsOn {
			service.DependsOn[index].Service = newNames[service.DependsOn[index].Service]
		}
		slices.SortFunc(service.DependsOn, func(a, b manifest.ImportedDependency) int { return strings.Compare(a.Service, b.Service) })
		for index := range service.Placements {
			service.Placements[index].Machine = input.ConvertName(service.Placements[index].Machine)
		}
	}
}
