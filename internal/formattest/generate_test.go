package formattest

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/plan"
)

var generatedDirectory = flag.String("generate", "", "write a new fixture to this `directory`, such as testdata/cluster-3")

// Add a fixture when a format changes. Never replace one that a released build has written.
func TestGenerateFixture(t *testing.T) {
	if *generatedDirectory == "" {
		t.Skip("-generate is not set")
	}
	declared := loadManifest(t)
	c := createCluster(t, declared)
	stopHosts := c.startHosts(fixtureHosts...)
	requestCount := 0
	postChange := func(target, fields string) {
		requestCount++
		callLeader[any](c, "POST", target, fmt.Sprintf(`{%s, "reason": "step %d", "request_id": "request-%[2]d"}`, fields, requestCount))
	}
	c.waitForReadyCount(2)
	postChange("v1/controls", `"action": "waive", "target": "web", "dependency": "cache"`)
	c.waitForReadyCount(3)
	postChange("v1/controls", `"action": "stop", "target": "web"`)
	c.waitForReadyCount(2)
	postChange("v1/controls", `"action": "set_budget", "target": "rack", "budget_milliwatts": 70500`)
	postChange("v1/certificates", `"action": "`+string(client.ActionRevoke)+`", "holder": "user/former"`)
	callLeader[any](c, "POST", "v1/members", `{"name": "ledger-4", "raft_endpoint": "127.0.0.14:7400"}`)

	applyServices := func(added ...manifest.Service) {
		changed := *declared
		changed.Services = slices.Concat(declared.Services, added)
		bundle, err := datadir.NewPlanFiles(plan.Compile(&changed), datadir.CollectLaunches(&changed)).BuildBundle()
		encoded, encodingErr := json.Marshal(client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches})
		requireNoError(t, errors.Join(err, encodingErr))
		postChange("v1/plans", `"manifest": `+string(encoded))
	}
	// pod/0 takes the row of former/0, and the scattered additions give the plan packed columns.
	former, pod := declared.Services[2], declared.Services[2]
	former.Name, former.Instances = "former", []manifest.Instance{{Machine: 1}}
	pod.Name, pod.Type, pod.Launch.Command = "pod", manifest.TypeGated, nil
	applyServices(former)
	applyServices()
	for _, service := range []*manifest.Service{&declared.Services[0], &declared.Services[3]} {
		service.Instances = append(slices.Clip(service.Instances), manifest.Instance{Machine: 1})
	}
	// A snapshot follows the activation, so the later changes are only in the log.
	declared.Domains[0].Budget = 90 * region.Watt
	applyServices(pod)
	time.Sleep(6 * time.Second) // the interval at which the timeline is saved
	postChange("v1/controls", fmt.Sprintf(`"action": "fence", "target": "m2", "observed_index": %d`, c.waitForReadyCount(2).LedgerIndex))
	postChange("v1/controls", `"action": "pause", "target": "region"`)
	content := c.describeCluster()
	stopHosts()

	machine, err := datadir.Open(filepath.Join(c.root, machineDirectory))
	requireNoError(t, err)
	requireNoError(t, machine.WriteWitnessEndpoint(machine.Config.Witnesses[0].Endpoint))
	for _, unused := range []string{"ca", "nodes/ledger-3", "machines/m2"} {
		requireNoError(t, os.RemoveAll(filepath.Join(c.root, unused)))
	}
	inputtest.WriteFile(t, c.root, contentFile, c.describeFiles()+content)
	requireNoError(t, os.CopyFS(*generatedDirectory, os.DirFS(c.root)))
}
