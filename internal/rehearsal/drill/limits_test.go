package drill

import (
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
)

func TestCheckLimitsNamesExceededLimit(t *testing.T) {
	declared := &manifest.Manifest{Machines: make([]manifest.Machine, 1)}
	declared.Services = []manifest.Service{{Instances: make([]manifest.Instance, 10_000)}}
	hostLimits := readHostLimits()
	for _, unit := range []resource{tasks, processDescriptors, hostDescriptors, memoryMebibytes} {
		limits := []hostLimit{{name: "the test's limit", resource: unit, available: 5000}}
		if err := checkLimits(Config{Manifest: declared, Services: child.FakeServices}, limits); err == nil || !strings.Contains(err.Error(), "the test's limit leaves 5000") {
			t.Errorf("checkLimits(fake, 5000 %s) = %v, expected the name of the limit", unit, err)
		}
		if err := checkLimits(Config{Manifest: declared, Services: child.InlineServices}, limits); err != nil {
			t.Errorf("checkLimits(inline, 5000 %s) = %v, expected nil", unit, err)
		}
		if !slices.ContainsFunc(hostLimits, func(limit hostLimit) bool { return limit.resource == unit && limit.available > 0 }) {
			t.Errorf("readHostLimits() = %v, expected a limit on %s", hostLimits, unit)
		}
	}
}
