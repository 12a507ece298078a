package ledger

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
)

const mixedRegion = `
domains:
  - {name: site, budget_watts: 14}
  - {name: left, parent: site, budget_watts: 9}
machines:
  - {name: m1, address: 127.1.0.1, domain: left, idle_watts: 1, max_starts: 3}
  - {name: m2, address: 127.1.0.2, domain: site}
services:
  - {name: disk, type: oneshot, machines: [m1, m2], start_watts: 5}
  - {name: db, machines: [m1, m2, m2], start_together: true, start_watts: 3, run_watts: 1, max_dependent_starts: 1}
  - {name: app, machines: [m1, m2], depends_on: [db], max_dependent_load: 1, start_watts: 4, run_watts: 2, max_attempts: 3}
  - {name: log, machines: [m1, m2], depends_on: [{service: disk, scope: machine}, {service: app, kind: soft}], max_starts: 1}
`

// drawBatch returns commands as a careless leader might propose them, from truthful agents.
func drawBatch(t *rapid.T, s *State) *Batch {
	isDrawn := func(oneIn int) bool { return rapid.Uint32().Draw(t, "chance")*0x9e3779b1>>16%uint32(oneIn) == 1 }
	batch := &Batch{Watermark: s.index, Generation: s.generation + region.Generation(rapid.IntRange(0, 1).Draw(t, "raise"))}
	if isDrawn(20) {
		batch.TermStart = rapid.SampledFrom([]TermStart{TermStartWarm, TermStartCold}).Draw(t, "start")
	}
	for i, machine := range s.machines {
		id := region.MachineID(i)
		var states []region.InstanceState
		for _, instance := range s.plan.Machines[id].Instances {
			if record := s.instances[instance]; record.Phase.IsOpen() && isDrawn(2) {
				phase := region.PhaseRunning
				if isDrawn(2) {
					phase = region.Phase(rapid.IntRange(0, int(region.PhaseReturned)).Draw(t, "phase"))
				}
				states = append(states, region.InstanceState{Grant: region.Grant{Instance: instance, Generation: record.Generation}, Phase: phase})
			}
		}
		switch nonce := region.Nonce(s.index); {
		case isDrawn(20):
			batch.Registrations = append(batch.Registrations, Registration{id, machine.Registration, machine.BootID + "+", nonce, nil, false, false, ""})
		case isDrawn(20):
			batch.Registrations = append(batch.Registrations, Registration{id, machine.Registration, machine.BootID, nonce, states, false, false, ""})
		case isDrawn(20):
			batch.Suspensions = append(batch.Suspensions, id)
		case isDrawn(5):
			batch.Absences = append(batch.Absences, id)
		default:
			batch.Reports = append(batch.Reports, Report{id, machine.Registration, machine.Sequence + 1, states, isDrawn(2), nil})
			batch.Confirmations = append(batch.Confirmations, Confirmation{id, s.index})
		}
	}
	for _, edge := range s.plan.Services[3].Dependencies {
		batch.Waivers = append(batch.Waivers, Waiver{edge, WaiverCause(rapid.IntRange(0, 2).Draw(t, "cause"))})
	}
	batch.Wave.Generation = batch.Generation
	for id := range s.instances {
		if isDrawn(2) {
			batch.Wave.Instances = append(batch.Wave.Instances, region.InstanceID(id))
		}
	}
	return batch
}

// P1 to P3 hold for any proposals, and a node that restores a snapshot at any point stays equal.
func TestRandomBatchesKeepPromisesAndSurviveSnapshots(t *testing.T) {
	initial := newRunningLedger(t, mixedRegion)
	grantCounts := make([]int, len(initial.plan.Services))
	rapid.Check(t, func(t *rapid.T) {
		state := copyState(t, initial.State)
		for range 40 {
			before := copyState(t, state)
			applyAndRecount(t, state, drawBatch(t, state))
			for domain, draw := range state.usage.draw {
				if draw > state.budgets[domain] {
					t.Fatalf("domain %d draws %v W of %v W", domain, draw, state.budgets[domain])
				}
			}
			for i, record := range state.instances {
				id, previous := region.InstanceID(i), before.instances[i]
				if record.Generation == previous.Generation && (previous.Phase.IsOpen() || !record.Phase.IsOpen()) {
					continue
				}
				grantCounts[state.plan.Instances[id].Service]++
				if record.Generation <= previous.Generation || !state.ready.AreHardDependenciesReady(id) {
					t.Fatalf("%s went from %+v to %+v", state.plan.FormatInstance(id), previous, record)
				}
			}
		}
	})
	for service, count := range grantCounts {
		if count == 0 {
			t.Errorf("no run granted %s", initial.plan.Services[service].Name)
		}
	}
}

// applyAndRecount applies batch, and compares the result with that of a restored state and with a recount.
func applyAndRecount(t *rapid.T, state *State, batch *Batch) {
	restored, clone := copyState(t, state), state.Clone(nil)
	decoded, err := DecodeBatch(state.plan, batch.Encode())
	if err != nil {
		t.Fatal(err)
	}
	state.Apply(state.index+1, 1, batch)
	if !reflect.DeepEqual(listCounters(clone), listCounters(restored)) || !bytes.Equal(clone.CaptureSnapshot().Encode(), restored.CaptureSnapshot().Encode()) {
		t.Fatalf("entry %d changed an earlier clone", state.index)
	}
	restored.Apply(state.index, 1, decoded)
	if !bytes.Equal(state.CaptureSnapshot().Encode(), restored.CaptureSnapshot().Encode()) {
		t.Fatalf("a restored state diverged at index %d", state.index)
	}
	if !reflect.DeepEqual(listCounters(state), listCounters(copyState(t, state))) {
		t.Fatalf("counters at index %d differ from a recount", state.index)
	}
}

func listCounters(s *State) []any {
	return []any{s.usage, s.services, s.stops, s.stoppingCounts, s.undecidedCount}
}

func copyState(t *rapid.T, state *State) *State {
	copied, err := RestoreState(state.plan, state.CaptureSnapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	return copied
}

func TestDataOfAnotherPlanIsRefused(t *testing.T) {
	large, small := newRunningLedger(t, mixedRegion), newRunningLedger(t, databaseAndApp)
	if _, err := RestoreState(small.plan, large.CaptureSnapshot().Encode()); err == nil {
		t.Error("RestoreState accepted the snapshot of another plan")
	}
	if _, err := DecodeBatch(small.plan, (&Batch{Wave: Wave{1, []region.InstanceID{2}}}).Encode()); err == nil {
		t.Error("DecodeBatch accepted an instance outside the plan")
	}
}

// An entry that decodes must apply: a panic would repeat on every ledger node.
func FuzzApplyEntry(f *testing.F) {
	l := newRunningLedger(f, mixedRegion)
	f.Add((&Batch{
		Registrations: []Registration{{m2, 3, "second", 9, []region.InstanceState{l.buildState("db/1", region.PhaseAdopted)}, false, true, "first"}},
		Reports:       []Report{l.buildReport("db/0", region.PhaseRunning)},
		Waivers:       []Waiver{{1, WaivedByTimeout}},
		Wave:          Wave{1, []region.InstanceID{0, 2, 3}},
	}).Encode())
	snapshot := l.CaptureSnapshot().Encode()
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := RestoreState(l.plan, snapshot)
		if err != nil {
			t.Fatal(err)
		}
		if batch, err := DecodeBatch(l.plan, data); err == nil {
			state.Apply(state.index+1, 1, batch)
		}
	})
}
