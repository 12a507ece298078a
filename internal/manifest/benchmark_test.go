package manifest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// writeFullRegion writes 40,000 machines, 18,000 services, 150,000 edges and 2.1M instances, and
// returns the path of the manifest. Placement is random, the worst case for name lookups.
func writeFullRegion(b testing.TB, directory, layout string) string {
	const machineCount, serviceCount, edgeCount, instanceCount = 40_000, 18_000, 150_000, 2_100_000
	random := rand.New(rand.NewPCG(1, 1))
	var machines, rows strings.Builder
	for id := range machineCount {
		fmt.Fprintf(&machines, "m%05d,127.1.%d.%d,site,110,8\n", id, id/256, id%256)
	}
	placements, edges := make([][]string, serviceCount), make([][]string, serviceCount)
	for index := range instanceCount {
		id, machine := index*serviceCount/instanceCount, fmt.Sprintf("m%05d", random.IntN(machineCount))
		switch layout {
		case "csv":
			fmt.Fprintf(&rows, "service-%05d,%s,\n", id, machine)
		case "invalid-rows":
			fmt.Fprintf(&rows, "service-%05d,x%s,http\n", id, machine)
		default:
			placements[id] = append(placements[id], machine)
		}
	}
	for index := range edgeCount {
		edges[index%serviceCount] = append(edges[index%serviceCount], fmt.Sprintf("service-%05d", random.IntN(serviceCount)))
	}
	services := make([]string, serviceCount)
	for id := range services {
		service, err := json.Marshal(map[string]any{
			"name": fmt.Sprintf("service-%05d", id), "depends_on": edges[id], "machines": placements[id],
			"start_watts": 40.5, "run_watts": 6, "start_estimate": "45s", "min_ready": "67%", "port": 8080,
		})
		inputtest.CheckErrors(b, err)
		services[id] = string(service)
	}
	inputtest.WriteFile(b, directory, "machines.csv", machineColumns.FormatHeader()+"\n"+machines.String())
	inputtest.WriteFile(b, directory, "instances.csv", instanceColumns.FormatHeader()+"\n"+rows.String())
	fields := []string{
		`"version":1`, `"orchestrator":{"nodes":[{"name":"n1","address":"127.0.1.1"}]}`, `"domains":[{"name":"site","budget_watts":1}]`,
		`"machines_file":"machines.csv"`, `"instances_file":"instances.csv"`, `"services":`,
	}
	if layout == "inline-json" {
		return inputtest.WriteFile(b, directory, "region.json", "{"+strings.Join(fields, ",")+"["+strings.Join(services, ",\n")+"]}")
	}
	document := strings.Join(fields, "\n") + "\n- " + strings.Join(services, "\n- ")
	return inputtest.WriteFile(b, directory, "region.yaml", strings.NewReplacer(`"`, "", ":", ": ", ",", ", ").Replace(document))
}

func BenchmarkLoad(b *testing.B) {
	for _, layout := range []string{"csv", "inline-yaml", "inline-json", "invalid-rows"} {
		b.Run(layout, func(b *testing.B) {
			path := writeFullRegion(b, b.TempDir(), layout)
			inputtest.MeasureCPUTime(b, func() {
				if _, err := Load(path); (err != nil) != (layout == "invalid-rows") {
					b.Fatalf("Load(%q) returned error %v", path, err)
				}
			})
		})
	}
}
