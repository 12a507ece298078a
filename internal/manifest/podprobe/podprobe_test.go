package podprobe

import (
	"net/netip"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
)

// An agent with root runs what a caller has sent, so that must be a network probe that a manifest could declare too.
func FuzzParse(f *testing.F) {
	for _, probe := range []string{
		`{}`, `{"exec": {"command": ["touch", "file"]}}`, `{"command": ["touch", "file"], "kind": "exec", "tcpSocket": {"port": 0}}`,
		`{"tcpSocket": {"port": "absent"}}`, `{"tcpSocket": {"port": 80, "host": "name.example"}}`, `{"tcpSocket": {"port": 80, "host": "0.0.0.0"}}`,
		`{"grpc": {"port": 80}, "periodSeconds": -1, "timeoutSeconds": -1, "failureThreshold": -1, "successThreshold": 2147483647}`,
		`{"httpGet": {"port": 80, "path": "@name.example/ HTTP/1.1\r\n\r\n"}}`, `{"httpGet": {"port": 80, "path": "http://name.example/%"}}`,
		`{"httpGet": {"port": 80, "httpHeaders": [{"name": "A", "value": "a\r\n\r\nb"}]}}`,
	} {
		container := `{"ports": [{"containerPort": 0}], "readinessProbe": ` + probe + `, "startupProbe": ` + probe + `}`
		f.Add(`{"containers": [` + container + `]}`)
		f.Add(`{"hostNetwork": true, "initContainers": [` + strings.Repeat(container+",", manifest.MaxAlsoCount) + container + `]}`)
	}
	f.Fuzz(func(t *testing.T, encoded string) {
		probe, err := Parse(encoded, netip.MustParseAddr("192.0.2.7"))
		if err != nil {
			return
		}
		for _, check := range append(probe.Also, probe) {
			isValid := check.UsesPort() && len(check.Command) == 0 && check.Timeout > 0 && check.Interval > 0 && check.FailureThreshold > 0 && check.SuccessDuration >= 0 &&
				(!check.Address.IsValid() || manifest.IsValidProbeAddress(check.Address)) && (check.Kind != manifest.ProbeHTTP || manifest.IsValidProbePath(check.Target))
			for name, value := range check.Headers {
				isValid = isValid && manifest.IsValidProbeHeader(name, value)
			}
			if !isValid || len(check.Also) > manifest.MaxAlsoCount {
				t.Errorf("Parse(%s) has the check %+v, which no manifest could declare", encoded, check)
			}
		}
	})
}
