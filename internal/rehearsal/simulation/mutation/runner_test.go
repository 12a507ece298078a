// Package mutation shows that the tests catch deliberate bugs in the production code. It applies each
// through go test -overlay, so no source file changes. docs/testing.md has the commands and results.
package mutation

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	isEnabled     = flag.Bool("mutate", false, "run TestMutations, which builds and tests one variant of the system per mutation")
	skipsBaseline = flag.Bool("skip-baseline", false, "assume that the tests pass without the mutations, as after go test ./...")
	seedCount     = flag.Int("seed-count", 2000, "the number of seeds within which the simulation must catch a mutation; 0 skips it")
)

// internalDirectory is the base of every path in the mutations.
const internalDirectory = "../../.."

// These mark the mutations that only a seed with an operator, with plan changes, with replacements, with preparations, with gated services, with handover_after or with evidence about power can reach.
const (
	operatorPromise    = "operator"
	planPromise        = "plan"
	replacementPromise = "replacement"
	powerPromise       = "power"
	preparePromise     = "prepare"
	gatedPromise       = "gated"
	handoverPromise    = "handover"
)

// reclaimPromise marks those that need a seed that reuses IDs.
const reclaimPromise = "reclaim"

// regression marks a bug that the product once had. An explicit case pins it, because the seeds that reach it change.
const regression = "regression"

// secondGuard marks a check of the ledger that a correct leader never relies on, so that no seed can reach it.
const secondGuard = "second_guard"

// explicitCase marks a rule that no seed needs: their declarations and attestations are true, and their budgets hold every instance.
const explicitCase = "case"

// unoptimizedBuild nearly halves the time of a mutation whose test is short, because most of it is compilation.
var unoptimizedBuild = []string{"-gcflags=lumen.example/lumen.git/internal/...=-N -l -dwarf=false"}

const simulationPackage = "rehearsal/simulation/protocolsim"

var seedTests = map[string]string{
	reclaimPromise:  "TestSeedsWithReusedIDs",
	operatorPromise: "TestSeedsWithControlsAndHandover", planPromise: "TestSeedsWithPlanChanges", replacementPromise: "TestSeedsWithReplacements",
	powerPromise: "TestSeedsWithPowerEvidence", preparePromise: "TestSeedsWithPreparations", gatedPromise: "TestSeedsWithGatedServices",
	handoverPromise: "TestSeedsWithAutomaticHandover",
}

// mutation is a one-line bug.
type mutation struct {
	promise, name     string
	file              string
	original, mutated string // original must occur exactly once in file
	// failingTest is PACKAGE.TEST, which must fail as well as the simulation.
	failingTest string
}

var seedFailure = regexp.MustCompile(`seed \d+ failed: (violations.*\s+)?.*`)

// TestMutationsApply tells the author of a change, without -mutate, that a mutation must follow it.
func TestMutationsApply(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) { writeOverlay(t, m) })
	}
}

func TestMutations(t *testing.T) {
	if !*isEnabled {
		t.Skip("runs only with -mutate")
	}
	for _, m := range mutations {
		t.Run(m.promise+"_"+m.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, m)
			directory, testName, _ := strings.Cut(m.failingTest, ".")
			if !*skipsBaseline {
				if output, err := runTest(t, "", directory, testName, unoptimizedBuild...); err != nil {
					t.Fatalf("%s fails without the mutation: %v\n%s", m.failingTest, err, output)
				}
			}
			expectFailure(t, overlayPath, directory, testName, unoptimizedBuild...)
			if *seedCount > 0 && !slices.Contains([]string{regression, secondGuard, explicitCase}, m.promise) {
				seedTest := cmp.Or(seedTests[m.promise], "TestSeeds")
				output := expectFailure(t, overlayPath, simulationPackage, seedTest, "-max-failures=1", "-seed-count="+strconv.Itoa(*seedCount))
				checkFailedSeed(t, strings.Fields(seedFailure.FindString(output)))
			}
		})
	}
}

// checkFailedSeed takes the words of the first failure, and requires that the mutation caused it.
func checkFailedSeed(t *testing.T, words []string) {
	if len(words) == 0 {
		t.Fatalf("none of %d seeds failed", *seedCount)
	}
	t.Log(strings.Join(words, " "))
	if output, err := runTest(t, "", simulationPackage, "TestSeeds", "-seed-count=1", "-first-seed="+words[1]); err != nil {
		t.Errorf("seed %s fails without the mutation: %v\n%s", words[1], err, output)
	}
}

func writeOverlay(t *testing.T, m mutation) string {
	sourcePath, err := filepath.Abs(filepath.Join(internalDirectory, m.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(sourcePath)
	if count := strings.Count(string(source), m.original); count != 1 {
		t.Fatalf("the mutation no longer applies: %s contains %q %d times, expected once (read error: %v)", m.file, m.original, count, err)
	}
	mutatedPath := writeFile(t, "mutated.go", []byte(strings.Replace(string(source), m.original, m.mutated, 1)))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutatedPath}})
	if err != nil {
		t.Fatal(err)
	}
	return writeFile(t, "overlay.json", overlay)
}

func writeFile(t *testing.T, name string, data []byte) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// expectFailure does not accept a build error as a failure of the test.
func expectFailure(t *testing.T, overlayPath, directory, testName string, flags ...string) string {
	output, _ := runTest(t, overlayPath, directory, testName, flags...)
	if !strings.Contains(output, "--- FAIL: "+testName) {
		t.Errorf("%s.%s did not catch the mutation:\n%s", directory, testName, output)
	}
	return output
}

// runTest runs the unchanged code if overlayPath is empty.
func runTest(t *testing.T, overlayPath, directory, testName string, flags ...string) (string, error) {
	arguments := []string{"test", "-overlay=" + overlayPath, "-vet=off", "-count=1", "-timeout=0", "-run=^" + testName + "$", "lumen.example/lumen.git/internal/" + directory}
	command := exec.CommandContext(t.Context(), "go", append(arguments, flags...)...)
	command.Env = append(os.Environ(), "RAPID_NOFAILFILE=true") // rapid would save the expected failure in testdata
	output, err := command.CombinedOutput()
	return string(output), err
}
