package plansync

import (
	"fmt"
	"testing"

	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// BR6, G5: an agent probes a gated pod at the pod's address, and an external one at the machine's.
func TestProbeHasThePortOfTheProbedAddress(t *testing.T) {
	const (
		mapped   = `[{"containerPort": 8080, "hostPort": 8001}, {"containerPort": 9090, "hostPort": 9001}]`
		unmapped = `[{"containerPort": 8080, "hostPort": 8080}]`
	)
	for name, test := range map[string]struct{ kind, ports, keys, expected string }{
		"static":                        {"Node", mapped, "", "http 8001"},
		"static with another host port": {"Node", `[{"containerPort": 8080}, {"containerPort": 9090, "hostPort": 9001}]`, "", "exec 0"},
		"static on a loopback address":  {"Node", `[{"containerPort": 8080, "hostPort": 8001, "hostIP": "127.0.0.1"}]`, "", "exec 0"},
		"static with a UDP host port":   {"Node", `[{"containerPort": 8080, "hostPort": 8001, "protocol": "UDP"}]`, "", "exec 0"},
		"static with a base probe":      {"Node", mapped, "probe: {tcp: true}", "tcp 0"},
		"external in the base file":     {"ReplicaSet", mapped, "type: external", "http 8001"},
		"gated":                         {"ReplicaSet", mapped, "", "http 8080"},
		"base probe":                    {"ReplicaSet", mapped, "probe: {http: /up}", "http 8080"},
		"base probe and second port":    {"ReplicaSet", mapped, "probe: {http: /up}, port: 9001", "http 9090"},
		"base probe with a port":        {"ReplicaSet", mapped, "probe: {http: /up, port: 7000}", "http 7000"},
		"base probe with timing keys":   {"ReplicaSet", mapped, "probe: {timeout: 5s}", "tcp 8080"},
		"base probe without a mapping":  {"ReplicaSet", unmapped, "probe: {tcp: true}", "tcp 0"},
		"daemon":                        {"ReplicaSet", mapped, "command: [serve], probe: {tcp: true}", "tcp 0"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newShopRegion(t, "")
			r.base += "services: [{name: store, " + test.keys + "}]"
			r.PutItem(buildServingPod(test.kind, "store", "n1", test.ports))
			probe := r.buildService("store").Launch.Probe
			inputtest.CheckEqual(t, test.expected, fmt.Sprint(probe.Kind, " ", probe.Port))
		})
	}
}

func TestBaseProbeKeepsTheContainerPortWhileThePodIsPending(t *testing.T) {
	const ports = `[{"containerPort": 8080, "hostPort": 8001}]`
	r := newShopRegion(t, "")
	r.base += "services: [{name: store, probe: {tcp: true, revisions: {r1: {http: /up}}}}, {name: web, depends_on: [store]}]"
	kind, item := buildServingPod("ReplicaSet", "store", "n1", ports)
	r.PutItem(kind, item)
	r.expectPlan("")
	r.DeleteItem(kind, item)
	r.PutItem(buildServingPod("ReplicaSet", "store", "", ports))
	probe := r.buildService("store").Launch.Probe
	inputtest.CheckEqual(t, []uint16{8080, 8080}, []uint16{probe.Port, probe.Revisions["r1"].Port})
}

func TestBaseProbeGetsTheContainerPortOfItsInstance(t *testing.T) {
	r := newShopRegion(t, "")
	r.base += "instances_file: " + inputtest.WriteFile(t, t.TempDir(), "instances.csv", "service,machine,port\nstore,n1,8001\n") +
		"\nservices: [{name: store, probe: {http: /up}}]"
	r.PutItem(buildServingPod("ReplicaSet", "store", "n1", `[{"containerPort": 9090, "hostPort": 9001}, {"containerPort": 8080, "hostPort": 8001}]`))
	inputtest.CheckEqual(t, uint16(8080), r.buildService("store").Launch.Probe.Port)
}
