package recording

import (
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/server/timeline"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

// A timeline that decodes must be usable: a panic would keep its ledger node from starting.
func FuzzTimeline(f *testing.F) {
	state := ledger.NewState(regiontest.CompilePlan(f, regiontest.TwoMachines))
	const seed = `{"Version":1,"Series":{"Interval":125000000,"MaxInterval":64000000000,"DroppedCount":0,"Domains":[0],
"Samples":[{"MachinesUp":1},{"Power":[{"Draw":1}]}],"Present":{"Power":[{"Budget":2}]}}}`
	for _, change := range [][2]string{{"", ""}, {"Domains", "x"}, {"Samples", "x"}, {"Present", "x"}, {"125000000", "0"}, {"[0]", "[7]"}} {
		f.Add(strings.Replace(seed, change[0], change[1], 1))
	}
	config := Config{Directory: f.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	f.Fuzz(func(t *testing.T, text string) {
		var stored storedTimeline
		if json.Unmarshal([]byte(text), &stored) != nil { // mutations of gob hardly ever decode
			return
		}
		inputtest.CheckErrors(t, stored.write(config.Directory))
		exported := NewRecorder(config).CopyTimeline(state, time.Hour).Export(state.Plan(), 1, timeline.Selection{})
		if count := len(exported.MachinesUp); count == 0 || count > timeline.MaxSamples {
			t.Fatalf("the timeline has %d samples, expected 1 to %d", count, timeline.MaxSamples)
		}
	})
}
