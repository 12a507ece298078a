package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// rehearsalPackages know the scenario, which is what really happens.
var rehearsalPackages = []string{"scenario", "workload", "emulation", "simulation", "drill", "bench", "localcluster", "rehearsal", "verify", "measure", "planning", "report"}

// findViolation returns why importer may not import imported, or "" if it may.
func findViolation(importer, imported string, isDirect bool) string {
	isIn := func(path string, names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(path+"/", "lumen/internal/"+name+"/") })
	}
	isTestSupport := isIn(importer, "testsupport") || strings.HasSuffix(importer, "test")
	isProduction := !isTestSupport && !isIn(importer, rehearsalPackages...) && !isIn(importer, "cli") && !slices.Contains([]string{"lumen/cmd/lumen", "lumen/benchmarks/soak"}, importer)
	switch {
	case isProduction && isIn(imported, rehearsalPackages...):
		return "ledger nodes and agents must not see the scenario"
	case isIn(importer, "verify", "measure") && isIn(imported, "plan", "ledger", "readyset", "scheduler"):
		return "the checker must share no decision code with what it checks"
	case isDirect && isIn(importer, "plan", "ledger", "scheduler", "coordinator", "readyset", "feed") && (imported == "os" || imported == "net"):
		return "protocol logic does no I/O"
	case importer == "lumen/client" && strings.HasPrefix(imported, "lumen/internal/"):
		return "the public package stands alone"
	case !isTestSupport && isIn(imported, "testsupport"):
		return "only tests use test support"
	}
	return ""
}

func TestImportRules(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}};{{join .Imports " "}};{{join .Deps " "}}`, "lumen/...").Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go list printed %d bytes: %v", len(output), err)
	}
	for line := range strings.Lines(string(output)) {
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
		"lumen/internal/server": "lumen/internal/drill/fake",
		"lumen/internal/verify": "lumen/internal/plan",
		"lumen/internal/ledger": "os",
		"lumen/client":          "lumen/internal/region",
	} {
		if findViolation(importer, imported, true) == "" {
			t.Errorf("findViolation(%q, %q) found none", importer, imported)
		}
	}
}
