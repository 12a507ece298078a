package agent

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
)

// buildSuspension is buildUpdate with the database's machine suspended.
func (a *testAgent) buildSuspension(generation region.Generation) *protocol.Update {
	update := a.buildUpdate(generation)
	update.Delta.Machines = &readyset.MachineDelta{IsWhole: true, Words: []uint64{0b10}}
	return update
}

func (a *testAgent) expectPhase(expected region.Phase) {
	a.t.Helper()
	if actual := a.grants[app].Phase; actual != expected {
		a.t.Fatalf("phase at %v = %v, expected %v", a.now.Sub(0), actual, expected)
	}
}

// P1
func TestGrantBehindASuspensionIsKeptForABoundedTime(t *testing.T) {
	a := newTestAgent(t)
	keepGrant := func(generation region.Generation) {
		a.now = a.now.Add(time.Second)
		a.expectLaunches(a.buildSuspension(generation))
		a.now = a.now.Add(keptGrantTimeout - time.Millisecond)
		a.expectLaunches(a.buildSuspension(generation))
		if actual := a.grants[app].Generation; actual == generation {
			t.Fatalf("the grant of generation %d is %v, expected it to be kept", generation, a.grants[app].Phase)
		}
	}
	keepGrant(1)
	a.now = a.now.Add(time.Millisecond)
	a.expectLaunches(a.buildSuspension(1))
	a.expectPhase(region.PhaseReturned)
	keepGrant(2)
	a.expectLaunches(a.buildUpdate(2), 2)
}

// P4: a start that is blocked gives its power back.
func TestKeptGrantIsReturnedWithoutItsRecordOrUnderAnOrder(t *testing.T) {
	for name, changeUpdate := range map[string]func(*protocol.Update){
		"withdrawal": func(update *protocol.Update) { update.Delta.Words[0] = 0 },
		"stop":       func(update *protocol.Update) { update.Assignments[0].Stops = update.Assignments[0].Grants },
		"preemption": func(update *protocol.Update) { update.Assignments[0].Preemptions = update.Assignments[0].Grants },
		"advice":     func(update *protocol.Update) { update.Assignments[0].Advisories = update.Assignments[0].Grants },
		"hold":       func(update *protocol.Update) { update.Assignments[0].Held = []region.InstanceID{app} },
	} {
		t.Run(name, func(t *testing.T) {
			a := newTestAgent(t)
			a.expectLaunches(a.buildSuspension(1))
			a.expectPhase(region.PhaseIdle)
			update := a.buildSuspension(1)
			changeUpdate(update)
			a.expectLaunches(update)
			a.expectPhase(region.PhaseReturned)
		})
	}
}

// P1, P3
func TestReviewOfABlockedLaunch(t *testing.T) {
	for name, test := range map[string]struct {
		changeUpdate                   func(*protocol.Update)
		waitDuration                   time.Duration
		expectsProceeding, expectsWait bool
	}{
		"fresh view":              {func(*protocol.Update) {}, 0, true, false},
		"stale view":              {func(u *protocol.Update) { u.HasProof = false }, 0, false, true},
		"stale view for too long": {func(u *protocol.Update) { u.HasProof = false }, keptGrantTimeout, false, false},
		"suspended dependency":    {func(u *protocol.Update) { u.Delta.Machines = &readyset.MachineDelta{IsWhole: true} }, 0, false, true},
		"own suspension":          {func(u *protocol.Update) { u.Assignments[0].IsConfirmed = false }, 0, false, true},
		"withdrawal":              {func(u *protocol.Update) { u.Delta.Words[0] = 0 }, 0, false, false},
		"stop":                    {func(u *protocol.Update) { u.Assignments[0].Stops = u.Assignments[0].Grants }, 0, false, false},
		"preemption":              {func(u *protocol.Update) { u.Assignments[0].Preemptions = u.Assignments[0].Grants }, 0, false, false},
		"advisory preemption":     {func(u *protocol.Update) { u.Assignments[0].Advisories = u.Assignments[0].Grants }, 0, false, false},
		"hold":                    {func(u *protocol.Update) { u.Assignments[0].Held = []region.InstanceID{app} }, 0, false, false},
		"handover":                {func(u *protocol.Update) { u.Assignments[0].Owner = ledger.OwnerScheduler }, 0, false, false},
		"plan change":             {func(u *protocol.Update) { u.Plans.FirstGeneration = 2 }, 0, false, false},
		"fence":                   {func(u *protocol.Update) { u.Assignments[0].Nonce, u.Assignments[0].IsFenced = 0, true }, 0, false, false},
	} {
		a := newTestAgent(t)
		grant := a.expectLaunches(a.buildUpdate(1), 1).Launches[0]
		a.now = a.now.Add(2 * readyset.MaxAge)
		update := a.buildUpdate(1)
		test.changeUpdate(update)
		a.expectLaunches(update)
		if mayProceed, mayWait := a.ReviewBlockedLaunch(a.now, a.now.Add(-test.waitDuration), grant); mayProceed != test.expectsProceeding || mayWait != test.expectsWait {
			t.Errorf("%s: ReviewBlockedLaunch = %t, %t; expected %t, %t", name, mayProceed, mayWait, test.expectsProceeding, test.expectsWait)
		}
	}
}
