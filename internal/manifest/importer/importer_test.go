package importer

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

func TestAnyNamesBecomeValidAndDistinct(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		imported := &manifest.Import{}
		names := rapid.OneOf(rapid.StringMatching(`[aA@._-]{0,3}`), rapid.String(), rapid.StringMatching(`x{62}[ab]{0,3}`), rapid.Just("Orchestrator"))
		for _, name := range rapid.SliceOfDistinct(names, rapid.ID).Draw(t, "names") {
			imported.AddService(name, input.Position{})
		}
		renameServices(imported)
		isTaken := map[string]bool{manifest.OrchestratorName: true}
		for _, service := range imported.Services {
			if !input.IsValidName(service.Name) || isTaken[strings.ToLower(service.Name)] {
				t.Fatalf("name %q is invalid or taken", service.Name)
			}
			isTaken[strings.ToLower(service.Name)] = true
		}
	})
}
