package importer_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer"
	"lumen.example/lumen.git/internal/manifest/importer/backstage"
	"lumen.example/lumen.git/internal/manifest/importer/compose"
	"lumen.example/lumen.git/internal/manifest/importer/systemd"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/plan/analysis"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
)

// publishedInputs holds files of public projects, each set with the edges that its own tool finds.
const publishedInputs = "../../../../shared/inputs"

type edgeSet map[[2]string]string // the value is the origin of an expected edge, or the kind of an imported one

func readExpectedEdges(t *testing.T, set string) (directory string, edges edgeSet) {
	directory, edges = filepath.Join(publishedInputs, set), edgeSet{}
	text, err := os.ReadFile(filepath.Join(directory, "EXPECTED_EDGES.tsv"))
	if err != nil {
		t.Skipf("the published inputs are not beside the checkout: %v", err)
	}
	for _, line := range strings.Split(strings.TrimSpace(string(text)), "\n")[1:] {
		fields := strings.Split(line, "\t")
		edges[[2]string{fields[0], fields[1]}] = fields[2]
	}
	return directory, edges
}

// checkImport requires that an import passes check and simulate, and returns its edges under their original names.
func checkImport(t *testing.T, imported *manifest.Import, err error) edgeSet {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	edges := edgeSet{}
	for _, service := range imported.Services {
		for _, edge := range service.DependsOn {
			edges[[2]string{service.Name, edge.Service}] = map[bool]string{false: "hard", true: "soft"}[edge.Soft]
		}
	}
	declared, err := importer.BuildManifest(imported, "")
	if err != nil {
		t.Fatal(err)
	}
	config := simulation.NewConfig(declared, scenario.NewDefault(declared))
	result, err := simulation.Run(t.Context(), config)
	report := analysis.AnalyzeManifest(declared, config.Plan)
	if edgeCount := len(config.Plan.ListDeclaredEdges()); err != nil || result.HasFindings() || report.Verdict != analysis.VerdictPassed || edgeCount != len(edges) {
		t.Errorf("%d of %d edges, check %v, simulation %+v, error %v", edgeCount, len(edges), report.Verdict, result, err)
	}
	return edges
}

func TestPublishedComposeEdgesAreImportedExactly(t *testing.T) {
	for set, files := range map[string]string{
		"airflow": "docker-compose.yaml", "edgex": "docker-compose.yml", "eshop-dapr": "docker-compose.yml", "debezium": "docker-compose.yaml",
		"temporal": "docker-compose-multirole.yaml",
		"zipkin":   "docker-compose-cassandra.yml docker-compose-kafka.yml docker-compose-example.yml docker-compose-ui.yml",
	} {
		t.Run(set, func(t *testing.T) {
			directory, expected := readExpectedEdges(t, "compose/"+set)
			options := compose.Options{Profiles: []string{"*"}}
			for file := range strings.FieldsSeq(files) {
				options.Files = append(options.Files, filepath.Join(directory, file))
			}
			for edge := range expected {
				expected[edge] = "hard"
			}
			imported, err := compose.Import(t.Context(), options)
			if difference := cmp.Diff(expected, checkImport(t, imported, err)); difference != "" {
				t.Errorf("edges (-expected +actual):\n%s", difference)
			}
		})
	}
}

func TestPublishedBackstageEdgesAreImportedThroughAPIs(t *testing.T) {
	for _, set := range []string{"examples", "parasol"} {
		directory, declared := readExpectedEdges(t, "backstage/"+set)
		expected := edgeSet{}
		for edge := range declared {
			for onward := range declared {
				isDirect := onward == edge && !strings.HasPrefix(edge[0], "api:") && !strings.HasPrefix(edge[1], "api:")
				if isDirect || strings.HasPrefix(edge[1], "api:") && onward[0] == edge[1] && onward[1] != edge[0] {
					expected[[2]string{filepath.Base(edge[0]), filepath.Base(onward[1])}] = "hard"
				}
			}
		}
		imported, err := backstage.Import([]string{directory})
		if difference := cmp.Diff(expected, checkImport(t, imported, err)); difference != "" {
			t.Errorf("edges of %s (-expected +actual):\n%s", set, difference)
		}
		t.Logf("%s: %d rows, %d edges", set, len(declared), len(expected))
	}
}

func TestPublishedSystemdEdgesAreImportedOrListed(t *testing.T) {
	directory, declared := readExpectedEdges(t, "systemd/openbmc")
	imported, err := systemd.Import(systemd.Options{Paths: []string{directory}, Instances: []string{"0"}, IsExternal: true})
	edges := checkImport(t, imported, err)
	accounted := maps.Clone(edges)
	for _, note := range imported.Notes {
		if note.From != "" && note.Position.Line > 0 {
			accounted[[2]string{note.From, note.To}] += " listed"
		}
	}
	for row, origin := range declared {
		edge := [2]string{strings.TrimSuffix(row[0], ".service"), strings.TrimSuffix(row[1], ".service")}
		isImported := func(name string) bool {
			return slices.ContainsFunc(imported.Services, func(service *manifest.ImportedService) bool { return service.Name == input.ConvertName(name) })
		}
		expected := []string{" listed"}
		switch isOrdered := strings.Contains(origin, "After") || strings.Contains(origin, "Before"); {
		case !isImported(edge[0]) || !isImported(edge[1]):
		case strings.HasPrefix(origin, "Require"):
			expected = []string{"hard"}
		case isOrdered:
			expected = []string{"soft listed"}
		case strings.HasSuffix(edge[0], ".target"): // ordered by default, unless the opposite order is declared
			expected = append(expected, "soft listed")
		}
		if !slices.Contains(expected, accounted[edge]) {
			t.Errorf("%v (%s) is %q, expected one of %q", edge, origin, accounted[edge], expected)
		}
	}
	t.Logf("%d rows, %d edges", len(declared), len(edges))
	if len(accounted) != len(declared) {
		t.Errorf("%d edges are imported or listed, expected %d", len(accounted), len(declared))
	}
}
