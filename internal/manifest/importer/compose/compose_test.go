package compose_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer/compose"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// importProject returns the services by name, and the notes. override is written unless it is empty.
func importProject(t *testing.T, content, override string, profiles ...string) (map[string]*manifest.ImportedService, string) {
	t.Helper()
	t.Parallel()
	directory := t.TempDir()
	if override != "" {
		inputtest.WriteFile(t, directory, "compose.override.yaml", override)
	}
	imported, err := compose.Import(t.Context(), compose.Options{Files: []string{inputtest.WriteFile(t, directory, "compose.yaml", content)}, Profiles: profiles})
	inputtest.CheckErrors(t, err)
	services := map[string]*manifest.ImportedService{}
	for _, service := range imported.Services {
		services[service.Name] = service
	}
	return services, fmt.Sprint(imported.Notes)
}

func TestF5ComposeAcceptsCommandsWithProfiles(t *testing.T) {
	services, _ := importProject(t, `services:
  app: {image: i, profiles: [web], depends_on: [db, cache]}
  db: {image: i, profiles: [data]}
  cache: {image: i, profiles: [extras]}
  tool: {image: i, profiles: [extras], depends_on: [tool]}
`, "", "web", "data")
	engine := startEngine(t)
	engine.runCommand(t, services["app"].Launch.Command)
	engine.checkRunning(t, "app")
	engine.runCommand(t, services["db"].Launch.Command)
	engine.runCommand(t, services["cache"].Launch.Command)
	engine.runCommand(t, services["db"].Launch.StopCommand)
	engine.checkRunning(t, "app", "cache")
}

// P4: a cycle must not keep other services from starting.
func TestF5ComposeAcceptsCommandsBesideACycle(t *testing.T) {
	services, _ := importProject(t, `services:
  a: {image: i, depends_on: [b]}
  b: {image: i, depends_on: {a: {condition: service_started, required: false}}}
  c: {image: i, links: [d]}
  d: {image: i, network_mode: "service:c"}
  e: {image: i, depends_on: [e]}
  other: {image: i}
`, "")
	engine := startEngine(t)
	for _, command := range [][]string{services["other"].Launch.StopCommand, services["other"].Launch.Command, services["b"].Launch.Command} {
		engine.runCommand(t, command)
	}
	engine.checkRunning(t, "b", "other")
	engine.runCommand(t, services["b"].Launch.StopCommand)
	engine.checkRunning(t, "other")
}

const declarations = `services:
  app: {image: i, depends_on: {local: {condition: service_started, required: false}}}
  local: {image: i, ports: [{target: 80, published: "81", host_ip: 127.0.0.1}]}
  dns: {image: i, ports: ["53:53/udp", "[::1]:54:54", "8053:80"]}
  ranged: {image: i, ports: ["9000-9010:80", "514:514/udp"]}
  fresh: {image: i, pull_policy: always}
  cloud: {provider: {type: example-provider}}
  client: {image: i, depends_on: [cloud, dns]}
`

func TestF6DeclarationsKeepTheirMeaning(t *testing.T) {
	services, notes := importProject(t, declarations, "services: {added: {image: i}}")
	for subject, isCorrect := range map[string]bool{
		"required: false": services["app"].DependsOn[0].Soft,
		"host_ip":         services["local"].Port == 0,
		"udp":             services["dns"].Port == 8053,
		"range":           services["ranged"].Port == 9000,
		"pull_policy":     strings.Contains(notes, "compose.yaml:6: pull_policy: always"),
		"provider":        services["cloud"].Type == manifest.TypeOneshot,
		"override file":   services["added"] != nil,
	} {
		if !isCorrect {
			t.Errorf("%s is misread", subject)
		}
	}
}

func TestF6ComposeStartsWhatTheManifestDeclares(t *testing.T) {
	services, _ := importProject(t, declarations, "")
	engine := startEngine(t)
	engine.addProgram(t, "example-provider", `case "$*" in *" up "*) echo '{"type": "setenv", "message": "URL=db"}';; esac`)
	for _, name := range []string{"fresh", "ranged", "cloud", "client"} {
		engine.runCommand(t, services[name].Launch.Command)
	}
	engine.checkRunning(t, "client", "fresh", "ranged")
	running := engine.listRunning()
	inputtest.CheckEqual(t, "map[514/udp:[{514}] 80/tcp:[{9000}]]", fmt.Sprint(running["ranged"].HostConfig.PortBindings))
	inputtest.CheckEqual(t, true, slices.Contains(running["client"].Env, "CLOUD_URL=db"))
}
