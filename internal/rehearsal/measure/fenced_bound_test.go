package measure

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

func TestBoundAllowsAReplacementAfterAnAutomaticFence(t *testing.T) {
	// Beside 100 other instances, the 99% do not need the late one.
	declared, played := historytest.LoadRegion(t, `{name: db, machines: [m1], replace: after_fence}, {name: web, machines: [`+strings.Repeat("m2, ", 100)+`]}`, "")
	declared.Fencing.Command = []string{"true"}
	played.Boot[0] = time.Hour
	if bound, expected := Analyze(topology.New(declared), played).Bound, manifest.DefaultReplaceAfter+30*time.Second; bound != expected {
		t.Errorf("Bound = %v, expected %v", bound, expected)
	}
}
