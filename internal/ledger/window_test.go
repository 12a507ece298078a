package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const windowServices = regiontest.TwoMachines + `
services:
  - {name: db, command: [x], machines: [m1]}
  - {name: api, command: [x], machines: [m2], depends_on: [db]}
`

func (l testLedger) newWindow(service string, isOwn bool) Window {
	id, _ := l.plan.FindService(service)
	overload := Overload{SignalFailedAttempts, 60, 50, 3, time.Minute, time.Second, Moment{l.Index(), time.Hour}}
	return Window{WindowKey{id, isOwn}, WindowTesting, 10, 30, 2, 2 * time.Hour, overload}
}

func (l testLedger) expectWindows(expected ...Window) {
	l.t.Helper()
	restored, err := RestoreState(l.plan, l.CaptureSnapshot().Encode())
	if err != nil || !slices.Equal(l.ListWindows(), expected) || !slices.Equal(restored.ListWindows(), expected) {
		l.t.Fatalf("ListWindows() = %+v, and RestoreState() has error %v; expected %+v in both states", l.ListWindows(), err, expected)
	}
}

func TestWindowLastsUntilItsServiceDeclaresALimit(t *testing.T) {
	l := newRunningLedger(t, windowServices)
	db, api := l.newWindow("db", false), l.newWindow("api", true)
	batch, err := DecodeBatch(l.plan, (&Batch{Windows: []Window{api, db, db}}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	l.applyBatch(*batch)
	l.applyBatch(Batch{TermStart: TermStartCold})
	l.expectActivation(l.stageManifest(windowServices+"  - {name: added, command: [x], machines: [m2]}\n"), "")
	l.expectWindows(slices.SortedFunc(slices.Values([]Window{db, api}), func(a, b Window) int { return a.Compare(b.WindowKey) })...)

	l.expectActivation(l.stageManifest(strings.Replace(windowServices, "[m1]}", "[m1], max_dependent_starts: 9}", 1)), "")
	l.expectWindows(api)
	l.applyBatch(Batch{Windows: []Window{{WindowKey: api.WindowKey}}})
	l.expectWindows()
}

func TestDisablingWindowsDiscardsThem(t *testing.T) {
	l := newRunningLedger(t, windowServices)
	stored := []Window{l.newWindow("db", false)}
	l.applyBatch(Batch{Windows: stored})
	l.applyBatch(Batch{Controls: []Control{{Action: ActionDisableInference, Inferences: InferenceWindows}}, Windows: stored})
	l.applyBatch(Batch{Controls: []Control{{Action: ActionEnableInference, Inferences: InferenceWindows}}})
	l.expectWindows()
}
