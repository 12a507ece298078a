package manifest_test

import (
	"fmt"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestInvalidNetworkOptionIsRefused(t *testing.T) {
	for probe, expected := range map[string]string{
		"tcp: true, tls: true":                       "probe has tls, which needs http",
		"exec: [a], initial_delay: 1s":               "probe has initial_delay, which needs tcp, http or grpc",
		"also: [{tcp: true}]":                        "probe has also, which needs tcp, http or grpc",
		"tcp: true, address: db":                     "the IP address of one host",
		"tcp: true, once: true":                      `unknown key "once"`,
		"tcp: true, also: [{port: 1}]":               "a probe in also has no kind",
		"tcp: true, also: [{tcp: true, also: []}]":   `unknown key "also"`,
		`http: /, headers: {Token: "secret\nvalue"}`: "an entry of headers is not valid",
	} {
		_, err := manifest.Load(inputtest.WriteFile(t, t.TempDir(), "region.yaml",
			regiontest.Header+regiontest.TwoMachines+"services: [{name: a, machines: [m1], port: 1, probe: {"+probe+"}}]"))
		if actual := fmt.Sprint(err); !strings.Contains(actual, expected) || strings.Contains(actual, "secret") {
			t.Errorf("probe {%s}: error = %v, expected %s and no header", probe, err, expected)
		}
	}
}
