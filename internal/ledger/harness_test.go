package ledger

import (
	"slices"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const m1, m2 region.MachineID = 0, 1

// testLedger applies each batch through its encoding.
type testLedger struct {
	*State
	t testing.TB
}

// newRunningLedger returns a ledger on which every machine is grantable.
func newRunningLedger(t testing.TB, manifestBody string) testLedger {
	l := testLedger{NewState(regiontest.CompilePlan(t, manifestBody)), t}
	l.applyBatch(Batch{TermStart: TermStartCold})
	for id := range l.machines {
		l.registerAgent(region.MachineID(id), "first")
	}
	l.hearAllMachines()
	return l
}

func (l testLedger) applyBatch(batch Batch) *Changes {
	l.t.Helper()
	decoded, err := DecodeBatch(l.plan, batch.Encode())
	if err != nil {
		l.t.Fatal(err)
	}
	return l.Apply(l.index+1, 1, decoded)
}

func (l testLedger) registerAgent(machine region.MachineID, bootID region.BootID, inventory ...region.InstanceState) Registration {
	registration := Registration{
		Machine: machine, Previous: l.machines[machine].Registration, BootID: bootID, Nonce: region.Nonce(l.index), Inventory: inventory,
	}
	l.applyBatch(Batch{Registrations: []Registration{registration}})
	return registration
}

func (l testLedger) confirmMachine(machine region.MachineID, heardIndex region.LedgerIndex) {
	l.applyBatch(Batch{Confirmations: []Confirmation{{machine, heardIndex}}})
}

func (l testLedger) hearAllMachines() {
	for id := range l.machines {
		l.confirmMachine(region.MachineID(id), l.index)
	}
	l.applyBatch(Batch{Watermark: l.index})
}

func (l testLedger) raiseGeneration() { l.applyBatch(Batch{Generation: l.generation + 1}) }

func (l testLedger) getRecord(name string) Instance {
	return l.instances[regiontest.FindInstance(l.plan, name)]
}

func (l testLedger) buildState(name string, phase region.Phase) region.InstanceState {
	grant := region.Grant{Instance: regiontest.FindInstance(l.plan, name), Generation: l.getRecord(name).Generation}
	return region.InstanceState{Grant: grant, Phase: phase}
}

func (l testLedger) buildReport(name string, phase region.Phase) Report {
	state := l.buildState(name, phase)
	machine := l.plan.Instances[state.Instance].Machine
	return Report{
		Machine: machine, Registration: l.machines[machine].Registration, Sequence: l.machines[machine].Sequence + 1, Instances: []region.InstanceState{state},
	}
}

func (l testLedger) reportPhase(name string, phase region.Phase) {
	l.applyBatch(Batch{Reports: []Report{l.buildReport(name, phase)}})
}

// expectWave proposes the space-separated instances, and compares the reasons of those rejected.
func (l testLedger) expectWave(names string, expected ...Reason) {
	l.t.Helper()
	wave := Wave{Generation: l.generation}
	for name := range strings.FieldsSeq(names) {
		wave.Instances = append(wave.Instances, regiontest.FindInstance(l.plan, name))
	}
	changes := l.applyBatch(Batch{Wave: wave})
	var actual []Reason
	for _, rejected := range changes.Rejected {
		actual = append(actual, rejected.Reason)
	}
	if !slices.Equal(actual, expected) || len(changes.Instances)+len(actual) != len(wave.Instances) {
		l.t.Fatalf("wave %q granted %d and rejected %v, expected the rejections %v", names, len(changes.Instances), actual, expected)
	}
}

func (l testLedger) startInstance(name string) {
	l.t.Helper()
	l.expectWave(name)
	l.reportPhase(name, region.PhaseRunning)
}

func (l testLedger) expectPhase(name string, expected region.Phase) {
	l.t.Helper()
	if actual := l.getRecord(name).Phase; actual != expected {
		l.t.Fatalf("phase of %s = %v, expected %v", name, actual, expected)
	}
}

func (l testLedger) expectDraw(domain region.DomainID, expectedWatts region.Milliwatts) {
	l.t.Helper()
	reader := l.NewDrawReader()
	for id := range region.InstanceID(len(l.instances)) {
		if actual, expected := reader.GetInstanceDraw(id), l.GetInstanceDraw(id); actual != expected {
			l.t.Fatalf("the DrawReader gives instance %d %v W, expected %v", id, actual, expected)
		}
	}
	if actual := l.GetDraw(domain); actual != expectedWatts*region.Watt {
		l.t.Fatalf("GetDraw(%d) = %v W, expected %d W", domain, actual, int(expectedWatts))
	}
}
