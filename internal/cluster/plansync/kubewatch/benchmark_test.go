package kubewatch_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/workload"
	"lumen.example/lumen.git/internal/testsupport"
)

var (
	benchmarkScale = flag.Float64("scale", 0.002, "size of the region of BenchmarkMoveInGeneratedRegion; 1 has 2.1 million pods")
	movedPodCount  = flag.Int("moved-pods", 100, "pods that each of its changes moves")
)

const benchmarkInterval = 2 * time.Second

// measureChanges reports the time from each call of change until the sync has logged that the next plan is active.
func (r *testRegion) measureChanges(b *testing.B, change func(number int)) {
	r.expectExit(0, "handover --force --reason benchmark")
	startTime := time.Now()
	r.restartSync(benchmarkInterval.String())
	testsupport.WaitUntil(b, time.Hour, func() bool {
		time.Sleep(time.Second) // a status of the full region takes CPU time from the sync
		sync := r.waitForSync(func(*client.SyncStatus) bool { return true }).Sync
		return sync.State == client.SyncCurrent
	})
	startDuration := time.Since(startTime)
	process, err := procfs.NewProc(r.daemons.Processes["kubernetes"].PID)
	r.requireNoError(err)
	readCPUSeconds := func() float64 {
		stat, err := process.Stat()
		r.requireNoError(err)
		return stat.CPUTime()
	}
	countChanges := func() int { return strings.Count(r.readFile("kubernetes.log"), "plan changed") }
	var seconds, cpuSeconds []float64
	for number := 0; b.Loop(); number++ {
		time.Sleep(benchmarkInterval - 100*time.Millisecond) // the earliest change that the interval does not delay
		changeCount, changeTime, formerCPUSeconds := countChanges(), time.Now(), readCPUSeconds()
		change(number)
		testsupport.WaitUntil(b, testTimeout, func() bool { return countChanges() > changeCount })
		seconds, cpuSeconds = append(seconds, time.Since(changeTime).Seconds()), append(cpuSeconds, readCPUSeconds()-formerCPUSeconds)
	}
	status, err := process.NewStatus()
	r.requireNoError(err)
	slices.Sort(seconds)
	slices.Sort(cpuSeconds)
	for unit, value := range map[string]float64{
		"ns/op": 0, "start-s": startDuration.Seconds(), "median-s": seconds[len(seconds)/2], "max-s": slices.Max(seconds), "median-CPU-s": cpuSeconds[len(seconds)/2],
		"final-MiB": float64(status.VmRSS >> 20), "peak-MiB": float64(status.VmHWM >> 20),
	} {
		b.ReportMetric(value, unit)
	}
}

func BenchmarkMoveWithRealAPIServer(b *testing.B) {
	s := startShop(b)
	s.startLumen("[]")
	s.measureChanges(b, func(number int) { s.moveDatabase(number, fmt.Sprint("n", 1+(number+1)%3)) })
}

// mockServer lists a generated region as an API server would, which cannot hold one of full size.
type mockServer struct {
	*testRegion
	declared    *manifest.Manifest
	annotations []string // by service
	pods        []struct{ service, index int }
	podEvents   chan string
}

func (m *mockServer) formatNode(id int) string {
	address := fmt.Sprintf("127.%d.%d.%d", 64+id>>16, id>>8&255, id&255)
	if id < 150 {
		address = m.block.GetAddress(101 + id).String()
	}
	return formatNode(fmt.Sprint("n", id+1), address, m.declared.Domains[m.declared.Machines[id].Domain].Name)
}

// formatPod places the pod machineOffset machines after its declared one.
func (m *mockServer) formatPod(id, machineOffset int, containerFields string) string {
	pod := m.pods[id]
	service := &m.declared.Services[pod.service]
	machine := (int(service.Instances[pod.index].Machine) + machineOffset) % len(m.declared.Machines)
	return formatPod(service.Name, pod.index, fmt.Sprint("n", machine+1), m.annotations[pod.service], containerFields)
}

// podPadding makes a pod about 4 KB long.
var podPadding = `"env": [` + strings.Repeat(`{"name": "VARIABLE", "value": "0123456789012345678901234567890123456789"},`, 45) + `{}], `

func writeList(output io.Writer, kind string, first, limit, count int, formatItem func(int) string) {
	end, continuation := min(first+limit, count), ""
	if end < count {
		continuation = strconv.Itoa(end)
	}
	fmt.Fprintf(output, `{"kind": "%sList", "metadata": {"resourceVersion": "1", "continue": %q}, "items": [`, kind, continuation)
	for id, separator := first, ""; id < end; id, separator = id+1, "," {
		fmt.Fprint(output, separator, formatItem(id))
	}
	fmt.Fprint(output, "]}")
}

func (m *mockServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	first, _ := strconv.Atoi(request.FormValue("continue"))
	limit, _ := strconv.Atoi(request.FormValue("limit"))
	switch resource := path.Base(request.URL.Path); {
	case request.FormValue("watch") != "":
		for events := map[string]chan string{"pods": m.podEvents}[resource]; http.NewResponseController(writer).Flush() == nil; {
			select {
			case pod := <-events:
				fmt.Fprintf(writer, `{"type": "MODIFIED", "object": %s}`, pod)
			case <-request.Context().Done():
				return
			}
		}
	case resource == "pods":
		writeList(writer, "Pod", first, limit, len(m.pods), func(id int) string { return m.formatPod(id, 0, podPadding) })
	case resource == "nodes":
		writeList(writer, "Node", first, limit, len(m.declared.Machines), m.formatNode)
	case resource == "namespaces":
		writeList(writer, "Namespace", first, limit, 1, func(int) string { return `{"metadata": {"name": "shop"}}` })
	default:
		writeList(writer, "PersistentVolume", first, limit, 0, nil)
	}
}

// BenchmarkMoveInGeneratedRegion has real ledger nodes, and three real agents.
func BenchmarkMoveInGeneratedRegion(b *testing.B) {
	declared, _, err := workload.Generate(workload.Options{Seed: 1601, Scale: *benchmarkScale})
	m := &mockServer{testRegion: newTestRegion(b), declared: declared, podEvents: make(chan string)}
	m.requireNoError(err)
	for id, service := range declared.Services {
		names := map[bool]string{}
		for _, edge := range service.DependsOn {
			if edge.Service != manifest.OrchestratorID {
				names[edge.Soft] += declared.Services[edge.Service].Name + ","
			}
		}
		m.annotations = append(m.annotations, fmt.Sprintf(`"lumen.example/depends-on": %q, "lumen.example/soft-depends-on": %q, "lumen.example/start-estimate": "%v"`,
			names[false], names[true], service.StartEstimate))
		for index := range service.Instances {
			m.pods = append(m.pods, struct{ service, index int }{id, index})
		}
	}
	var domains, nodes, pods strings.Builder
	for _, domain := range declared.Domains {
		fmt.Fprintf(&domains, "- {name: %s, budget_watts: %v}\n", domain.Name, domain.Budget)
	}
	writeList(&nodes, "Node", 0, len(declared.Machines), len(declared.Machines), m.formatNode)
	writeList(&pods, "Pod", 0, len(m.pods), len(m.pods), func(id int) string { return m.formatPod(id, 0, "") })
	m.writeBase("domains:\n" + domains.String())
	m.writeFile("nodes.json", nodes.String())
	m.writeFile("pods.json", pods.String())
	m.startCluster()

	server := httptest.NewServer(m)
	defer server.Close()
	defer m.daemons.Kill("kubernetes") // Close waits for its watches
	m.writeKubeconfig(fmt.Sprintf("server: %q", server.URL))
	m.measureChanges(b, func(number int) {
		for range *movedPodCount {
			m.podEvents <- m.formatPod(rand.IntN(len(m.pods)), number+1, podPadding)
		}
	})
}
