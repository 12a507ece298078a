package kubernetes

import (
	"encoding/json"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func TestProbeHasEveryConditionOfThePodOrListsIt(t *testing.T) {
	const (
		port       = `"ports": [{"containerPort": 80}]`
		tcp        = `"tcpSocket": {"port": 80}`
		likeTCP    = "tcp: true, port: 80, timeout: 1s"
		runsOnNode = `"metadata": {"ownerReferences": [{"kind": "Node", "name": "m1"}]}, `
	)
	for name, test := range map[string]struct{ metadata, container, spec, expected, expectedLoss string }{
		"delay":    {container: `"readinessProbe": {` + tcp + `, "initialDelaySeconds": 120}`, expected: likeTCP + ", initial_delay: 2m"},
		"timeout":  {container: `"readinessProbe": {` + tcp + `, "timeoutSeconds": 7}`, expected: "tcp: true, port: 80, timeout: 7s"},
		"failures": {container: `"readinessProbe": {` + tcp + `, "periodSeconds": 2, "failureThreshold": 1}`, expected: likeTCP + ", interval: 2s, failure_threshold: 1"},
		"success":  {container: `"readinessProbe": {` + tcp + `, "successThreshold": 3, "failureThreshold": 30}`, expected: likeTCP + ", success_duration: 20s"},
		"startup": {
			container: `"readinessProbe": {` + tcp + `}, "startupProbe": {"grpc": {"port": 81, "service": "s"}, "initialDelaySeconds": 5}`,
			expected:  likeTCP + ", also: [{grpc: s, port: 81, timeout: 1s, initial_delay: 5s, once: true}]",
		},
		"startup alone": {container: `"startupProbe": {` + tcp + `}`, expected: "tcp: true, port: 80, also: [{" + likeTCP + ", once: true}]"},
		"request": {
			container: `"readinessProbe": {"httpGet": {"port": 80, "path": "a%zz", "scheme": "HTTPS", "host": "localhost", "httpHeaders": [{"name": "x-a", "value": "1"}, {"name": "X-A", "value": "2"}]}}`,
			expected:  `http: /a%25zz, port: 80, timeout: 1s, address: 127.0.0.1, tls: true, headers: {X-A: "1, 2"}, like_kubelet: true`,
		},
		"startup command":        {container: port + `, "startupProbe": {"exec": {}}`, expected: "tcp: true, port: 80", expectedLoss: "startup probe runs a command"},
		"host name":              {container: port + `, "readinessProbe": {"tcpSocket": {"port": 80, "host": "db"}}`, expectedLoss: "no IP address"},
		"readiness gate":         {container: `"readinessProbe": {` + tcp + `}`, spec: `, "readinessGates": [{}]`, expected: likeTCP, expectedLoss: "readinessGates"},
		"no host port":           {metadata: runsOnNode, container: port + `, "readinessProbe": {` + tcp + `}`, expected: `exec: ["false"]`, expectedLoss: "no hostPort"},
		"no host port, no probe": {metadata: runsOnNode, container: port, expected: `exec: ["false"]`, expectedLoss: "no hostPort"},
	} {
		t.Run(name, func(t *testing.T) {
			var object Object
			if err := json.Unmarshal([]byte(`{`+test.metadata+`"spec": {"containers": [{`+test.container+`}]`+test.spec+`}}`), &object); err != nil {
				t.Fatal(err)
			}
			declared, err := manifest.Load(inputtest.WriteFile(t, t.TempDir(), "region.yaml",
				regiontest.Header+regiontest.TwoMachines+"services: [{name: a, machines: [m1], probe: {"+test.expected+"}}]"))
			inputtest.CheckErrors(t, err)
			actual := Options{}.convertPod(&object, input.Position{}).template.Value().probe
			inputtest.CheckEqual(t, declared.Services[0].Launch.Probe, actual.buildProbe())
			if !strings.Contains(actual.loss, test.expectedLoss) || (actual.loss == "") != (test.expectedLoss == "") {
				t.Errorf("loss = %q, expected %q", actual.loss, test.expectedLoss)
			}
		})
	}
}
