package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// findViolation returns why importer may not import imported, or "" if it may.
func findViolation(importer, imported string, isDirect bool) string {
	isIn := func(path string, names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool {
			return strings.HasPrefix(path+"/", "lumen.example/lumen.git/internal/"+name+"/")
		})
	}
	isTestSupport := isIn(importer, "testsupport") || strings.HasSuffix(importer, "test")
	isProduction := !isTestSupport && !isIn(importer, "rehearsal") && !isIn(importer, "cli") &&
		!slices.Contains([]string{"lumen.example/lumen.git/cmd/lumen", "lumen.example/lumen.git/benchmarks/soak", "lumen.example/lumen.git/benchmarks/small",
			"lumen.example/lumen.git/benchmarks/lostmachines", "lumen.example/lumen.git/benchmarks/changes", "lumen.example/lumen.git/benchmarks/overload"}, importer)
	switch {
	case isProduction && isIn(imported, "rehearsal"):
		return "ledger nodes and agents must not see the scenario"
	case isIn(importer, "rehearsal/verify", "rehearsal/measure") && isIn(imported, "plan", "ledger", "scheduler"):
		return "the checker must share no decision code with what it checks"
	case isDirect && isIn(importer, "plan", "ledger", "scheduler", "server/coordinator", "feed") && !isIn(importer, "feed/link") && (imported == "os" || imported == "net"):
		return "protocol logic does no I/O"
	case isIn(importer, "agent/fork") && (imported == "os" || imported == "unicode"):
		return "the wrapper must start before the other packages are initialized"
	case importer == "lumen.example/lumen.git/client" && strings.HasPrefix(imported, "lumen.example/lumen.git/internal/"):
		return "the public package stands alone"
	case strings.HasPrefix(imported, "k8s.io/api/") || strings.HasPrefix(imported, "k8s.io/") && !isIn(importer, "cluster/plansync/kubewatch") && importer != "lumen.example/lumen.git/cmd/lumen":
		return "only the watches of lumen sync may link Kubernetes' libraries, and none its API types"
	case !isTestSupport && isIn(imported, "testsupport"):
		return "only tests use test support"
	}
	return ""
}

// runGo returns the standard output of the go command, which must not be empty.
func runGo(t *testing.T, arguments ...string) string {
	output, err := exec.CommandContext(t.Context(), "go", arguments...).Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go %s printed %d bytes: %v", arguments[0], len(output), err)
	}
	return strings.TrimSpace(string(output))
}

func TestImportRules(t *testing.T) {
	output := runGo(t, "list", "-f", `{{.ImportPath}};{{join .Imports " "}};{{join .Deps " "}}`, "lumen.example/lumen.git/...")
	for line := range strings.Lines(output) {
		fields := strings.Split(line, ";")
		for imported := range strings.FieldsSeq(fields[2]) {
			if reason := findViolation(fields[0], imported, slices.Contains(strings.Fields(fields[1]), imported)); reason != "" {
				t.Errorf("%s depends on %s: %s", fields[0], imported, reason)
			}
		}
	}
}

func TestImportRulesCanFail(t *testing.T) {
	for importer, imported := range map[string]string{
		"lumen.example/lumen.git/internal/server":           "lumen.example/lumen.git/internal/rehearsal/drill/fake",
		"lumen.example/lumen.git/internal/rehearsal/verify": "lumen.example/lumen.git/internal/plan",
		"lumen.example/lumen.git/internal/ledger":           "os",
		"lumen.example/lumen.git/internal/cli":              "k8s.io/client-go/rest",
		"lumen.example/lumen.git/client":                    "lumen.example/lumen.git/internal/base/region",
	} {
		if findViolation(importer, imported, true) == "" {
			t.Errorf("findViolation(%q, %q) found none", importer, imported)
		}
	}
}
