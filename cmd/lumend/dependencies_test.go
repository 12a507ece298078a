package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePath = "lumen.example/lumen.git"

// excludedPackages are the directories of this module that a host of the region does not need.
var excludedPackages = []string{modulePath + "/internal/rehearsal", modulePath + "/internal/manifest/importer", modulePath + "/internal/testsupport"}

// allowedLibraries are the modules that lumend's own packages may import. Each runs as root on every host.
var allowedLibraries = []string{
	"github.com/agnivade/levenshtein",
	"github.com/bits-and-blooms/bitset",
	"github.com/cespare/xxhash",
	"github.com/cockroachdb/errors",
	"github.com/cockroachdb/pebble",
	"github.com/go-json-experiment/json",
	"github.com/google/renameio",
	"github.com/klauspost/compress",
	"github.com/miekg/dns",
	"github.com/prometheus/client_golang",
	"github.com/prometheus/procfs",
	"github.com/sourcegraph/conc",
	"github.com/spf13/cobra",
	"github.com/valyala/fasthttp",
	"go.etcd.io/raft",
	"go.yaml.in/yaml",
	"golang.org/x",
	"gonum.org/v1/gonum",
	"google.golang.org/grpc",
	"google.golang.org/protobuf",
}

func isWithin(path string, directories ...string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(path+"/", directory+"/") })
}

// listForbiddenImports returns "IMPORTER imports PACKAGE" for each import in program that lumend must not have.
func listForbiddenImports(t *testing.T, program string) (forbidden []string) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, program).Output()
	if err != nil {
		t.Fatalf("go list %s: %v", program, err)
	}
	for line := range strings.Lines(string(output)) {
		importer, imports, _ := strings.Cut(line, " ")
		if !isWithin(importer, modulePath) {
			continue
		}
		for imported := range strings.FieldsSeq(imports) {
			isLibrary := strings.Contains(imported, ".") && !isWithin(imported, modulePath)
			if isWithin(imported, excludedPackages...) || isLibrary && !isWithin(imported, allowedLibraries...) {
				forbidden = append(forbidden, importer+" imports "+imported)
			}
		}
	}
	return forbidden
}

func TestDaemonLinksOnlyAllowedCode(t *testing.T) {
	for _, forbidden := range listForbiddenImports(t, ".") {
		t.Errorf("%s, which lumend must not link", forbidden)
	}
}

func TestLinkCheckRejectsTheOperatorsProgram(t *testing.T) {
	actual := strings.Join(listForbiddenImports(t, "../lumen"), "\n")
	for _, expected := range []string{"/rehearsal/simulation", "/rehearsal/drill/fake", "/manifest/importer", "github.com/compose-spec/"} {
		if !strings.Contains(actual, expected) {
			t.Errorf("the forbidden imports of lumen lack %q:\n%s", expected, actual)
		}
	}
}
