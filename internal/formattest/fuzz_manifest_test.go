package formattest

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer"
	"lumen.example/lumen.git/internal/manifest/importer/backstage"
	"lumen.example/lumen.git/internal/manifest/importer/compose"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/manifest/importer/systemd"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/analysis"
)

const planMagic = "LUMENPLAN"

// checkManifest requires that a valid manifest can be checked, written, and sent to every host.
func checkManifest(t *testing.T, declared *manifest.Manifest) {
	compiled := plan.Compile(declared)
	analysis.AnalyzeManifest(declared, compiled).WriteText(io.Discard)
	path, err := manifest.Write(t.TempDir(), declared)
	requireNoError(t, err)
	reloaded, err := manifest.Load(path)
	requireNoError(t, err)
	encoded := compiled.Encode()
	if !bytes.Equal(plan.Compile(reloaded).Encode(), encoded) {
		t.Fatalf("the written manifest has another plan:\n%s", readFile(t, path))
	}
	requireNoError(t, checkPlanEncoding(t, encoded))
}

// checkPlanEncoding requires that an agent's compact plan agrees with a ledger node's, also in refusing encoded.
func checkPlanEncoding(t *testing.T, encoded []byte) error {
	full, err := plan.Decode(encoded)
	compact, compactErr := plan.DecodeForMachine(encoded, 0)
	if (err == nil) != (compactErr == nil) {
		t.Fatalf("Decode = %v, but DecodeForMachine = %v", err, compactErr)
	} else if err != nil {
		return err
	}
	for id := range region.InstanceID(full.CountInstances()) {
		if expected, actual := full.GetInstance(id), compact.GetInstance(id); actual != expected || compact.GetInstanceID(actual.Service, actual.Index) != id {
			t.Fatalf("compact instance %d = %+v, expected %+v", id, actual, expected)
		}
	}
	ledger.NewState(full)
	return nil
}

func FuzzCheckManifest(f *testing.F) {
	for _, seed := range listTextVariants(string(readFile(f, manifestPath))) {
		f.Add(seed)
	}
	f.Add(`{version: 1, orchestrator: {nodes: [{name: n, address: "::1"}], depends_on: [a]}, domains: [{name: d, budget_watts: 1}],
machines: [{name: m, address: "::2", domain: d}], services: [&a {name: a, depends_on: [b], machines: [m], port: 1}, {<<: *a, name: b}]}`)
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, document string) {
		skipOtherPaths(t, document)
		limitAllocation(t, len(document))
		if declared, err := manifest.Load(inputtest.WriteFile(t, directory, "region.yaml", document)); err == nil {
			checkManifest(t, declared)
		}
	})
}

func FuzzCompactPlan(f *testing.F) {
	encoded := plan.Compile(loadManifest(f)).Encode()
	header := slices.Clip(encoded[:len(planMagic)+1])
	addMessageVariants(f, &lumenpb.EncodedPlan{}, decompressFrame(f, encoded[len(header):]))
	f.Fuzz(func(t *testing.T, body []byte) {
		limitAllocation(t, len(body))
		_ = checkPlanEncoding(t, zstd.EncodeTo(header, body))
	})
}

// skipOtherPaths keeps a fuzzed document from naming a file outside its directory.
func skipOtherPaths(t *testing.T, document string) {
	if strings.ContainsAny(strings.NewReplacer(".io/", "", " \\\n", "").Replace(document), `/\~`) || strings.Contains(document, "..") {
		t.Skip()
	}
}

// fuzzImporter requires that whatever an importer accepts gives a valid manifest.
func fuzzImporter(f *testing.F, fileName, seed string, importFile func(path string) (*manifest.Import, error)) {
	for _, variant := range listTextVariants(seed) {
		f.Add(variant, `{version: 1, service_defaults: {start_watts: 2}, machine_defaults: {max_starts: 3}, omit: ["debug-*"], services: [{name: extra}]}`)
	}
	directory, baseDirectory := f.TempDir(), f.TempDir()
	f.Fuzz(func(t *testing.T, content, base string) {
		skipOtherPaths(t, content+base)
		limitAllocation(t, len(content)+len(base))
		var declared *manifest.Manifest
		imported, err := importFile(inputtest.WriteFile(t, directory, fileName, content))
		if err == nil {
			declared, err = importer.BuildManifest(imported, inputtest.WriteFile(t, baseDirectory, "base.yaml", base))
		}
		if err != nil {
			t.Skip(err)
		}
		checkManifest(t, declared)
	})
}

func FuzzImportCompose(f *testing.F) {
	fuzzImporter(f, "compose.yaml", `services:
  db: {image: "db:${TAG:-1}", ports: ["5432:5432"], healthcheck: {test: [CMD, check], interval: 1s, timeout: 2s, retries: 3, start_period: 9s}}
  job: {extends: db, restart: always, profiles: [x], stop_grace_period: 3s}
  app: {image: app, scale: 2, links: [db], depends_on: {job: {condition: service_completed_successfully}}}
`, func(path string) (*manifest.Import, error) {
		return compose.Import(context.Background(), compose.Options{Files: []string{path}})
	})
}

func FuzzImportSystemd(f *testing.F) {
	fuzzImporter(f, "a@.service", `[Unit]
Requires=a@2.service \
  a@%i.service
After=a@2.service b.target
[Service]
Type=oneshot
TimeoutStartSec=1min 3s
TimeoutStopSec=5
[Install]
DefaultInstance=1
`, func(path string) (*manifest.Import, error) {
		return systemd.Import(systemd.Options{Paths: []string{path}})
	})
}

func FuzzImportBackstage(f *testing.F) {
	fuzzImporter(f, "catalog.yaml", `- &a {apiVersion: backstage.io/v1, kind: Component, metadata: {name: a}, spec: {dependsOn: ["resource:b"], consumesApis: [c]}}
- {<<: *a, kind: Resource, metadata: {name: b, namespace: default}, spec: {type: library, providesApis: [c]}}
- {<<: *a, kind: Location, spec: {targets: [catalog.yaml]}}
`, func(path string) (*manifest.Import, error) { return backstage.Import([]string{path}) })
}

func FuzzImportKubernetes(f *testing.F) {
	fuzzImporter(f, "pods.json", `{"kind":"List","items":[{"kind":"Node","metadata":{"name":"n"},"status":{"addresses":[{"type":"InternalIP","address":"10.0.0.1"}]}},
{"kind":"Pod","metadata":{"name":"p-1","namespace":"x","labels":{"app":"p"},"ownerReferences":[{"kind":"StatefulSet","name":"p","controller":true}]},
"spec":{"nodeName":"n","hostNetwork":true,"containers":[{"ports":[{"containerPort":80,"hostPort":80}]}]},"status":{"phase":"Running"}}]}`,
		func(path string) (*manifest.Import, error) {
			return kubernetes.Import(kubernetes.Options{Files: []string{path}})
		})
}
