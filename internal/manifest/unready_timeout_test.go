package manifest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestUnreadyTimeoutNeedsAServiceThatCanBeRestarted(t *testing.T) {
	const refused, external = -1, "type: external, command: [start], probe: {running: 1s}, "
	for fields, expected := range map[string]time.Duration{
		"replace: never":                                   0,
		"replace: always":                                  time.Minute,
		"replace: always, unready_timeout: 0s":             0,
		"replace: always, type: oneshot":                   0,
		"unready_timeout: 5s":                              5 * time.Second,
		"unready_timeout: 5s, type: oneshot":               refused,
		external + "replace: always":                       0,
		external + "replace: always, stop_command: [stop]": time.Minute,
		external + "unready_timeout: 5s":                   refused,
	} {
		path := filepath.Join(t.TempDir(), "region.yaml")
		content := "version: 1\norchestrator: {nodes: [{name: l1, address: 127.0.1.1}]}\ndomains: [{name: site, budget_watts: 1}]\n" +
			"machines: [{name: m1, address: 127.1.0.1, domain: site}]\nservices: [{name: web, machines: [m1], " + fields + "}]"
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		switch loaded, err := Load(path); {
		case err != nil && (expected != refused || !strings.Contains(err.Error(), "region.yaml:5")):
			t.Errorf("%s: Load() = %v, expected unready_timeout %v", fields, err, expected)
		case err == nil && loaded.Services[0].UnreadyTimeout != expected:
			t.Errorf("%s: unready_timeout = %v, expected %v", fields, loaded.Services[0].UnreadyTimeout, expected)
		}
	}
}
