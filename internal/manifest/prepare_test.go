package manifest

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func loadPreparedService(t *testing.T, fields string) (*Manifest, error) {
	return Load(inputtest.WriteFile(t, t.TempDir(), "region.yaml", "version: 1\norchestrator: {nodes: [{name: l1, address: 127.0.1.1}]}\n"+
		"domains: [{name: site, budget_watts: 9}]\nmachines: [{name: m1, address: 127.1.0.1, domain: site}]\nservices: [{name: db, machines: [m1], start_watts: 5, "+fields+"}]"))
}

func TestPrepareHasDefaultsAndIsWrittenBack(t *testing.T) {
	for fields, expected := range map[string]Preparation{
		"start_estimate: 1m":         {},
		"prepare: {command: [fsck]}": {true, 15 * time.Second, 5 * region.Watt, 0},
		"prepare: {command: [fsck], estimate: 0s, watts: 0, timeout: 1m}": {true, 0, 0, time.Minute},
	} {
		loaded, err := loadPreparedService(t, fields)
		if err != nil || loaded.Services[0].Prepare != expected {
			t.Fatalf("%s: Load() = %+v, %v, expected %+v", fields, loaded, err, expected)
		}
		path, err := Write(t.TempDir(), loaded)
		if err != nil {
			t.Fatal(err)
		}
		if written, err := Load(path); err != nil || written.Services[0].Prepare != expected || !reflect.DeepEqual(written.Services[0].Launch, loaded.Services[0].Launch) {
			t.Errorf("%s: the written manifest loads as %+v, %v", fields, written, err)
		}
	}
}

func TestInvalidPrepareIsRefusedWithItsLine(t *testing.T) {
	for fields, expected := range map[string]string{
		"prepare: {estimate: 31s}":               "exceeds start_estimate 30s",
		"prepare: {timeuot: 1s}":                 `"timeout"`,
		"prepare: [fsck]":                        "prepare",
		"command: [db], prepare: {estimate: 1s}": "needs one too",
		"prepare: {command: [" + strings.Repeat("x", maxArgumentBytes) + "]}": "Linux allows",
	} {
		if _, err := loadPreparedService(t, fields); err == nil || !strings.Contains(err.Error(), "region.yaml:5") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60s: Load() = %.300v, expected an error in line 5 with %q", fields, err, expected)
		}
	}
}
