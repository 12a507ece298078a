package scenario

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// truthFiles has the contents of the CSV files, in the order of truthFileNames.
type truthFiles [5]string

var (
	truthFileNames = truthFiles{"boot", "dependencies", "capacities", "watts", "domains"}
	validTruth     = truthFiles{
		"machine,boot_seconds,domain\nm1,,pd-001\nm2,5,\n",
		"service,dependency,behavior,evidence\ndns,orders-db,,\norders-db,dns,Hang,none\ndns,orders-db,wait,lookup\n",
		"service;capacity;collapse_ratio;recovery_seconds;probe_fails\ndns;2,5;;;\norders-db;40;1,5;10;TRUE\n",
		"service,run_watts\ndns,1.5\n",
		"domain,rating_watts,extra_watts,extra_seconds,meter_interval_seconds,meter_lag_seconds,meter_boot_seconds,meter_bias,meter_fault\n" +
			"site,,,,,,,,\npd-001,900,50,600,15,60,30,-0.05,frozen\n",
	}
)

func loadTruth(t *testing.T, declared *manifest.Manifest, files truthFiles) (*Scenario, error) {
	directory, document := t.TempDir(), "version: 1\nfaults: [{at: 2m, action: set_capacity, domain: site, capacity_watts: 750, notice: 1m}]\n"
	for index, name := range truthFileNames {
		document += name + "_file: " + inputtest.WriteFile(t, directory, name+".csv", files[index]) + "\n"
	}
	return Load(inputtest.WriteFile(t, directory, "scenario.yaml", document), declared)
}

func TestLoadReadsTheTruth(t *testing.T) {
	const ordersDB, dns, leaf, site = 0, 1, 0, 1
	declared := loadManifest(t)
	actual, err := loadTruth(t, declared, validTruth)
	inputtest.CheckErrors(t, err)
	expected := NewDefault(declared)
	expected.Boot[1] = 5 * time.Second
	expected.Faults = []Fault{{At: 2 * time.Minute, For: Never, Action: SetCapacity, Target: TargetDomain, Domain: site, Budget: 750_000, Notice: time.Minute}}
	expected.Dependencies = []Dependency{{dns, ordersDB, BehaviorWait, true}, {ordersDB, dns, BehaviorHang, false}}
	expected.Capacities = []Capacity{{dns, 2.5, 0, time.Minute, false}, {ordersDB, 40, 1.5, 10 * time.Second, true}}
	expected.Power = &Power{
		Watts: map[region.ServiceID]Watts{dns: {DeclaredWatts, 1500}},
		Feeds: map[region.MachineID]region.DomainID{0: leaf},
		Domains: map[region.DomainID]Domain{
			site: {Rating: DeclaredWatts, Meter: Meter{Interval: 3 * time.Second, Lag: time.Second}},
			leaf: {900_000, 50_000, 10 * time.Minute, Meter{15 * time.Second, time.Minute, 30 * time.Second, -0.05, MeterFrozen}},
		},
	}
	inputtest.CheckEqual(t, expected, actual)
	checkRoundTrip(t, t.TempDir(), declared, actual)
}

func TestLoadReportsEveryInvalidRowOfTheTruth(t *testing.T) {
	_, err := loadTruth(t, loadManifest(t), truthFiles{
		"machine,boot_seconds,domain\nm1,0,site\nm2,0,pd-01\n",
		"service,dependency,behavior,evidence\ndns,orders-db,exit,\ndns,orders-db,,\ndns,orders,wiat,dns\ndns,,,\n",
		"service,capacity,collapse_ratio,recovery_seconds,probe_fails\ndns,,0,1m,yes\norders-db,-1,,,\n",
		"service,start_watts,run_watts\ndns,-1,1 kW\n",
		"domain,meter_interval_seconds,meter_bias,meter_fault\nsite,0,-5%,mute\npd-001,,--1,\n",
	})
	inputtest.CheckErrors(t, err,
		`boot.csv:2: domain "site" is the parent of`, `boot.csv:3: unknown domain "pd-01"`,
		"capacities.csv:2: missing value for capacity", `:2: invalid recovery_seconds "1m"`, `:2: unknown probe_fails "yes"`, `:2: invalid collapse_ratio "0"`, `:3: invalid capacity "-1"`,
		`dependencies.csv:3: duplicate row for service "dns" and dependency "orders-db" conflicts with line 2`,
		`:4: unknown service "orders"`, `:4: unknown behavior "wiat"`, `:4: unknown evidence "dns"`, ":5: missing value for dependency",
		`domains.csv:2: invalid meter_bias "-5%"`, `:2: unknown meter_fault "mute"`, `:2: invalid meter_interval_seconds "0"`, `:3: invalid meter_bias "--1"`,
		`watts.csv:2: invalid start_watts "-1"`, `:2: invalid run_watts "1 kW"`)
}

func FuzzLoadTruth(f *testing.F) {
	declared := loadManifest(f)
	f.Add(validTruth[0], validTruth[1], validTruth[2], validTruth[3], validTruth[4])
	f.Add("machine,boot_seconds\n", "service,dependency\ndns,dns\n", "service,capacity,collapse_ratio,recovery_seconds\ndns,1e9,never,never\n", "service\ndns\n",
		"domain,rating_watts,extra_seconds,meter_bias\nsite,0,never,-0\n")
	f.Fuzz(func(t *testing.T, boot, dependencies, capacities, watts, domains string) {
		if loaded, err := loadTruth(t, declared, truthFiles{boot, dependencies, capacities, watts, domains}); err != nil {
			inputtest.CheckPrintable(t, err)
		} else {
			checkRoundTrip(t, t.TempDir(), declared, loaded)
		}
	})
}
