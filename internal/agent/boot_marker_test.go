package agent

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
)

func TestNextBootReportsAnOrderlyStopUnlessTheAgentRestarted(t *testing.T) {
	directory := t.TempDir()
	expectStoppedBoot := func(bootID, expected region.BootID) {
		t.Helper()
		if actual := (&process{Config: Config{Directory: directory, BootID: bootID}}).loadStoppedBoot(); actual != expected {
			t.Errorf("loadStoppedBoot in boot %q = %q, expected %q", bootID, actual, expected)
		}
	}
	(&process{Config: Config{Directory: directory, BootID: "first"}}).storeBootMarker(stoppedMarker, true)
	expectStoppedBoot("second", "first")
	expectStoppedBoot("first", "")
	expectStoppedBoot("second", "")
}
