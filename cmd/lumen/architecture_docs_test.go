package main

import (
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// listSubdirectories returns the sorted names of the directories directly under directory, other than testdata.
func listSubdirectories(t *testing.T, directory string) (names []string) {
	entries, err := fs.ReadDir(repository, directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		if entry.IsDir() && entry.Name() != "testdata" {
			names = append(names, entry.Name())
		}
	}
	return names
}

func TestPackageTableMatchesTheDirectories(t *testing.T) {
	expected, actual := map[string][]string{}, map[string][]string{}
	for _, name := range listSubdirectories(t, "internal") {
		expected[name] = listSubdirectories(t, path.Join("internal", name))
	}
	rowPattern, namePattern := regexp.MustCompile("(?m)^\\| `(\\w+)/` \\|[^|]*\\|(.*)\\|$"), regexp.MustCompile("`(\\w+)`")
	for _, row := range rowPattern.FindAllStringSubmatch(readFiles(t, "docs/architecture.md"), -1) {
		actual[row[1]] = slices.Sorted(slices.Values(listMatches(namePattern, row[2])))
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("packages (- only under internal/, + only in docs/architecture.md):\n%s", difference)
	}
}

// readDiagramLayers returns the layer of each directory in the package diagram.
func readDiagramLayers(t *testing.T) map[string]int {
	layers := map[string]int{}
	for _, row := range regexp.MustCompile(`(?m)^(\d) \|(.*)\|`).FindAllStringSubmatch(readFiles(t, "docs/architecture.md"), -1) {
		for name := range strings.FieldsSeq(strings.ReplaceAll(row[2], "|", " ")) {
			layers[name] = int(row[1][0] - '0')
		}
	}
	return layers
}

func TestPackageDiagramMatchesTheImports(t *testing.T) {
	layers := readDiagramLayers(t)
	if difference := cmp.Diff(listSubdirectories(t, "internal"), slices.Sorted(maps.Keys(layers))); difference != "" {
		t.Fatalf("directories (- only under internal/, + only in the diagram of docs/architecture.md):\n%s", difference)
	}
	// The first match of a line is the importer.
	directoryPattern := regexp.MustCompile(`lumen\.git/internal/(\w+)`)
	for line := range strings.Lines(runGo(t, "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../../internal/...")) {
		directories := listMatches(directoryPattern, line)
		importer, _, _ := strings.Cut(line, " ")
		for _, imported := range directories[1:] {
			if layers[imported] > layers[directories[0]] && !strings.HasSuffix(importer, "test") {
				t.Errorf("%s imports from internal/%s, which is above it in the diagram in docs/architecture.md", importer, imported)
			}
		}
	}
}
