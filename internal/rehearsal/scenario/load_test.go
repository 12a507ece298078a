package scenario

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

const tablesDocument = "version: 1\nboot_file: boot.csv\ndurations_file: durations.csv\n"

func loadManifest(t testing.TB) *manifest.Manifest {
	declared, err := manifest.Load("../../manifest/testdata/region.yaml")
	inputtest.CheckErrors(t, err)
	return declared
}

func loadTexts(t *testing.T, declared *manifest.Manifest, document, bootRows, durationRows string) (*Scenario, error) {
	directory := t.TempDir()
	inputtest.WriteFile(t, directory, "boot.csv", "machine,boot_seconds\n"+bootRows)
	inputtest.WriteFile(t, directory, "durations.csv", "service,index,seconds,failures\n"+durationRows)
	return Load(inputtest.WriteFile(t, directory, "scenario.yaml", document), declared)
}

func TestLoadReadsEveryField(t *testing.T) {
	actual, err := Load("testdata/scenario.yaml", loadManifest(t))
	inputtest.CheckErrors(t, err)
	inputtest.CheckEqual(t, &Scenario{
		Boot: []time.Duration{0, 61250 * time.Millisecond, Never, 1200500 * time.Millisecond},
		Starts: [][]Start{
			{{43670 * time.Millisecond, 0, 0}, {Never, 0, 0}, {45 * time.Second, 0, 0}, {45 * time.Second, 2, 0}},
			{{30 * time.Second, 0, 0}, {1500500 * time.Millisecond, Always, 0}},
			{},
		},
		Faults: []Fault{
			{At: 10 * time.Minute, For: 2 * time.Minute, Action: KillLeader},
			{At: 10 * time.Minute, For: Never, Action: Isolate, Target: TargetMachine, Machine: 1},
			{At: 20 * time.Minute, For: 3 * time.Minute, Action: PowerCut, Target: TargetDomain, Domain: 0},
			{At: 30 * time.Minute, For: Never, Action: SetBudget, Target: TargetDomain, Domain: 1, Budget: 9e9},
		},
	}, actual)
}

func TestLoadRejectsInvalidFaults(t *testing.T) {
	declared := loadManifest(t)
	declared.Orchestrator.Nodes = declared.Orchestrator.Nodes[:1]
	for fields, expected := range map[string]string{
		"action: power_cut":                                     "missing value for at",
		"at: 1s":                                                "missing value for action",
		"at: 1s, action: powercut":                              `nearest valid value is "power_cut"`,
		"at: 1s, action: power_cut, fro: 1s":                    `nearest valid key is "for"`,
		"at: 1s, action: power_cut, domain: pd-01":              `nearest declared domain is "pd-001"`,
		"at: 1s, action: power_cut, domain: site, machine: m1":  "both machine and domain",
		"at: 1s, action: power_cut, budget_watts: 1":            "takes no budget_watts",
		"at: 1s, action: isolate":                               "needs a machine or a domain",
		"at: 1s, action: kill_leader, machine: m1":              "takes no machine or domain",
		"at: 1s, action: set_budget, domain: site":              "missing value for budget_watts",
		"at: 1s, action: set_budget, budget_watts: 1":           "needs a domain",
		"at: 1s, action: set_capacity, domain: site":            "missing value for capacity_watts",
		"at: 1s, action: set_capacity, capacity_watts: 1":       "needs a domain",
		"at: 1s, action: power_cut, capacity_watts: 1":          "takes no capacity_watts",
		"at: 1s, action: power_cut, notice: 1s":                 "takes no notice",
		"at: 1s, action: wipe_follower":                         "needs a follower",
		"at: 1s, action: hang_disk":                             "needs a machine, a domain or nodes",
		"at: 1s, action: hang_disk, nodes: follower":            "needs a follower",
		"at: 1s, action: slow_disk, nodes: all":                 "missing value for delay",
		"at: 1s, action: fill_disk, machine: m1, delay: 1s":     "takes no delay",
		"at: 1s, action: kill_instance, machine: m1":            "needs a service",
		"at: 1s, action: kill_instance, service: dns, for: 1s":  "takes no for",
		"at: 1s, action: hang_instance, service: dns, index: 2": "invalid index",
		"at: 1s, action: apply, manifest: absent.yaml":          "absent.yaml",
	} {
		_, err := loadTexts(t, declared, "version: 1\nfaults: [{"+fields+"}]", "", "")
		inputtest.CheckErrors(t, err, expected)
	}
}

func TestLoadReportsEveryInvalidRow(t *testing.T) {
	_, err := loadTexts(t, loadManifest(t), tablesDocument, "m1,1\nm1,1\nM1,2\nm22,1\nm3,-1\n", "dns,2,1\ndns,0,1\ndns,0,2\ndnss,,1s,often\n")
	inputtest.CheckErrors(t, err,
		`boot.csv:4: duplicate row for machine "M1" conflicts with line 2`,
		`boot.csv:5: unknown machine "m22"; nearest declared machine is "m2"`,
		`boot.csv:6: invalid boot_seconds "-1"`,
		"durations.csv:2: index 2 is out of range",
		"durations.csv:4: duplicate row for instance dns/0 conflicts with line 3",
		`:5: unknown service "dnss"`, ":5: missing value for index", `:5: invalid seconds "1s"`, `:5: invalid failures "often"`)
}

func checkRoundTrip(t rapid.TB, directory string, declared *manifest.Manifest, expected *Scenario) {
	path, err := Write(directory, declared, expected)
	inputtest.CheckErrors(t, err)
	actual, err := Load(path, declared)
	inputtest.CheckErrors(t, err)
	inputtest.CheckEqual(t, expected, actual)
}

func drawDurationOrNever(t *rapid.T) time.Duration {
	return rapid.SampledFrom([]time.Duration{inputtest.DrawDuration(t, 0), 30 * time.Second, Never}).Draw(t, "choice")
}

func TestLoadInvertsWrite(t *testing.T) {
	directory, declared := t.TempDir(), loadManifest(t)
	faults := []Fault{
		{Action: KillLeader}, {Action: PauseLeader}, {Action: IsolateLeader}, {Action: KillMajority},
		{Action: WipeFollower}, {Action: RollbackFollower}, {Action: PowerCut},
		{Action: Isolate, Target: TargetDomain}, {Action: PauseAgent, Target: TargetMachine},
		{Action: KillAgent, Target: TargetMachine, Machine: 3},
		{Action: SetBudget, Target: TargetDomain}, {Action: SetBudget, Target: TargetDomain, Domain: 1, Budget: 1005},
		{Action: CutLeader}, {Action: HangDisk, Target: TargetFollower}, {Action: SlowDisk, Target: TargetAllNodes, Delay: time.Second},
		{Action: SlowLaunch, Target: TargetMachine, Delay: time.Second}, {Action: HangInstance, Target: TargetInstance, Index: 3},
	}
	rapid.Check(t, func(t *rapid.T) {
		expected := NewDefault(declared)
		for id := range expected.Boot {
			expected.Boot[id] = drawDurationOrNever(t)
		}
		for _, starts := range expected.Starts {
			for index := range starts {
				starts[index] = Start{drawDurationOrNever(t), rapid.SampledFrom([]int32{0, 3, Always}).Draw(t, "failures"), 0}
			}
		}
		for index, fault := range rapid.SliceOf(rapid.SampledFrom(faults)).Draw(t, "faults") {
			fault.At, fault.For = time.Duration(index/2)*time.Minute, drawDurationOrNever(t)
			expected.Faults = append(expected.Faults, fault)
		}
		checkRoundTrip(t, directory, declared, expected)
	})
}

func FuzzLoad(f *testing.F) {
	declared := loadManifest(f)
	f.Add(tablesDocument+"faults: [{at: 1m, action: set_budget, domain: site, budget_watts: 1.5, for: 1s}]", "m1,never\n", "dns,1,1e-3,always\n")
	f.Fuzz(func(t *testing.T, document, bootRows, durationRows string) {
		if loaded, err := loadTexts(t, declared, document, bootRows, durationRows); err != nil {
			inputtest.CheckPrintable(t, err)
		} else {
			checkRoundTrip(t, t.TempDir(), declared, loaded)
		}
	})
}
