package formattest

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/klauspost/compress/zstd"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/cluster/repair"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

func FuzzTarget(f *testing.F) {
	compiled, kinds := plan.Compile(loadManifest(f)), []target.Kind{target.Region, target.Domain, target.Machine, target.Service, target.Instance}
	for _, seed := range []string{"region", "domain/Rack", "m1", "service/db", "db/1", "instance/cache/0", "wbe"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if expected, err := target.Parse(compiled, text, kinds...); err != nil {
			if strings.ContainsFunc(err.Error(), unicode.IsControl) {
				t.Fatalf("error %q has a control character", err)
			}
		} else if actual, err := target.Parse(compiled, expected.Format(compiled), kinds...); actual != expected || err != nil {
			t.Fatalf("%q is formatted as %q, which is %+v, %v", text, expected.Format(compiled), actual, err)
		}
	})
}

func FuzzArguments(f *testing.F) {
	for _, seed := range []string{"1.005", "2e3", "user/alice", "ledger-4=[::1]:7400"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if milliwatts, err := input.ParseWattsArgument(text); err == nil {
			if expected, err := strconv.ParseFloat(text, 64); err == nil && math.Round(expected*1000) != float64(milliwatts) || milliwatts < 0 {
				t.Fatalf("ParseWattsArgument(%q) = %d mW, expected %v W", text, milliwatts, expected)
			}
		}
		if holder, err := pki.ParseHolder(text); err == nil && !input.IsValidName(holder.Name) {
			t.Fatalf("ParseHolder(%q) accepts the name %q", text, holder.Name)
		}
		if node, err := repair.ParseNode(text); err == nil && !node.RaftEndpoint.IsValid() {
			t.Fatalf("ParseNode(%q) = %+v, expected an endpoint", text, node)
		}
	})
}

// FuzzDirectoryFile replaces one file, and requires that what the readers accept is usable.
func FuzzDirectoryFile(f *testing.F) {
	directory := filepath.Join(copyCluster(f, currentFixture).root, machineDirectory)
	names := []string{
		datadir.ClusterFile, datadir.MembersFile, datadir.RevocationsFile, datadir.WitnessFile, datadir.LaunchFile, datadir.AppliedPlanFile,
		pki.CAFile, pki.CertificateFile, "../../operator.yaml",
	}
	for index, name := range names {
		if content := readFile(f, directory, name); name == datadir.LaunchFile {
			f.Add(uint8(index), decompressFrame(f, content))
		} else {
			f.Add(uint8(index), content)
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, content []byte) {
		name := names[int(index)%len(names)]
		if name == datadir.LaunchFile {
			content = zstd.EncodeTo(nil, content)
		} else if strings.HasSuffix(name, ".yaml") {
			skipOtherPaths(t, strings.ReplaceAll(string(content), "operator/", ""))
		}
		defer inputtest.WriteFile(t, directory, name, string(readFile(t, directory, name)))
		inputtest.WriteFile(t, directory, name, string(content))

		if operator, err := client.NewOperator(filepath.Join(directory, "../../operator.yaml")); err == nil && len(operator.GetMembership().Members) == 0 {
			t.Fatal("an operator.yaml without nodes was accepted")
		}
		opened, err := datadir.Open(directory)
		if err != nil {
			return
		}
		inputtest.CheckEqual(t, pki.NewAgentIdentity("m1", 0), opened.Config.Identity)
		if expected, err := opened.ReadMembership(); err == nil && name == datadir.MembersFile {
			requireNoError(t, opened.WriteMembership(expected))
			if actual, err := opened.ReadMembership(); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("the rewritten membership is %+v, %v; expected %+v", actual, err, expected)
			}
		}
		if trust, err := opened.ReadRevocations(); err == nil && name == datadir.RevocationsFile {
			requireNoError(t, opened.ApplyTrust(pki.Trust{Index: trust.Index, Revocations: trust.Revocations}))
		}
		if files, err := opened.ReadInitialFiles(); err == nil && len(files.Launches) < 3 {
			t.Fatalf("launches = %v, expected those of m1's 3 services", files.Launches)
		}
		if bundle, err := opened.ReadAppliedPlan(); err == nil {
			_ = checkPlanEncoding(t, bundle.Plan)
		}
		_, _ = opened.ReadWitnessEndpoint(0)
	})
}

// Whatever an operator sends, the node must answer without an internal error. A panic closes the connection.
func FuzzOperatorAPI(f *testing.F) {
	requests := []struct{ method, path, text string }{
		{"GET", "v1/status", "progress=true"},
		{"GET", "v1/explain", "target=web/0"},
		{"GET", "v1/search", "q=db/1"},
		{"GET", "v1/timeline", "samples=30&domain=rack&power=true"},
		{"GET", "v1/events", "after=3&limit=2"},
		{"GET", "v1/instances/db/0/logs", "tail=3&offset=9"},
		{"POST", "v1/controls", `{"action":"set_budget","target":"rack","budget_milliwatts":70,"reason":"r","request_id":"ID"}`},
		{"POST", "v1/controls", `{"action":"waive","target":"web","dependency":"cache","dry_run":true}`},
		{"POST", "v1/controls", `{"action":"stop","target":"db","only":true,"force":true,"reason":"r","request_id":"ID"}`},
		{"POST", "v1/controls", `{"action":"fence","target":"m2","observed_index":2,"reason":"r","request_id":"ID"}`},
		{"POST", "v1/plans", `{"move":{"instance":"web/0","machine":"m2","port":80},"base_version":1,"dry_run":true}`},
		{"POST", "v1/plans", `{"rollback_version":1,"stop_removed":true,"reason":"r","request_id":"ID"}`},
		{"POST", "v1/plans", `{"manifest":{"plan":"TFVNRU5QTEFOAQAA","launches":"AA=="},"dry_run":true}`},
		{"POST", "v1/certificates", `{"action":"` + string(client.ActionRevoke) + `","holder":"machine/m2","issued_before":1,"reason":"r","request_id":"ID"}`},
		{"POST", "v1/members", `{"name":"ledger-1","raft_endpoint":"127.0.0.11:7400"}`},
		{"POST", "v1/node-files", `{"authority_proof":"AA=="}`},
		{"PUT", "v1/host/certificate", `{"Certificate":"AA==","Key":"AA=="}`},
	}
	for index, request := range requests {
		for _, text := range listTextVariants(request.text) {
			f.Add(uint8(index), text)
		}
	}
	declared := loadManifest(f)
	declared.Orchestrator.Nodes = declared.Orchestrator.Nodes[:1]
	c := createCluster(f, declared)
	c.startHosts(nodeDirectory)
	c.waitForReadyCount(0)
	connections := c.newTransport()
	f.Fuzz(func(t *testing.T, index uint8, text string) {
		request, body := requests[int(index)%len(requests)], strings.ReplaceAll(text, "ID", fmt.Sprint(clock.Now()))
		if request.method == "GET" {
			request.path, body = request.path+"?"+strings.NewReplacer("%26", "&", "%3D", "=").Replace(url.QueryEscape(text)), ""
		}
		if len(request.path)+len(body) > 8<<10 {
			t.Skip("a refusal for size closes the connection")
		}
		statusCode, response := c.callAPI(connections, 11, request.method, request.path, body)
		for ; statusCode == http.StatusTooManyRequests; statusCode, response = c.callAPI(connections, 11, request.method, request.path, body) {
			time.Sleep(10 * time.Millisecond)
		}
		if statusCode == 0 || statusCode == http.StatusInternalServerError || !json.Valid(response) {
			t.Fatalf("%s %s %q = %d %s", request.method, request.path, body, statusCode, response)
		}
	})
}
