package ledger

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan/target"
)

const fedRegion = `
domains: [{name: site, budget_watts: 100, shared_feed: true}]
machines:
  - {name: m1, address: 127.1.0.1, domain: site, idle_watts: 10}
  - {name: m2, address: 127.1.0.2, domain: site}
  - {name: m3, address: 127.1.0.3, domain: site}
  - {name: m4, address: 127.1.0.4, domain: site}
  - {name: m5, address: 127.1.0.5, domain: site}
services:
  - {name: db, machines: [m1], start_watts: 30, run_watts: 20, replace: after_fence}
  - {name: big, machines: [m2], start_watts: 95, run_watts: 95}
`

const m5 region.MachineID = 4

// newFedLedger returns a ledger in which m1 draws 10 W idle, and 20 W for db/0.
func newFedLedger(t *testing.T, manifestBody string) testLedger {
	l := newRunningLedger(t, manifestBody)
	l.startInstance("db/0")
	return l
}

func (l testLedger) suspendMachines(delay time.Duration, machines ...region.MachineID) {
	l.applyBatch(Batch{Time: l.Time() + delay, Suspensions: machines})
}

func (l testLedger) rebootMachines(machines ...region.MachineID) {
	for _, id := range machines {
		l.registerAgent(id, l.machines[id].BootID+"+")
		l.confirmMachine(id, l.index)
	}
	l.applyBatch(Batch{Watermark: l.index})
}

// expectDrawAfter applies evidence to the ledger and to a copy from its snapshot, and compares the draw of the site.
func (l testLedger) expectDrawAfter(evidence PowerEvidence, expectedWatts region.Milliwatts) {
	l.t.Helper()
	restore := func() testLedger {
		state, err := RestoreState(l.plan, l.CaptureSnapshot().Encode())
		if err != nil {
			l.t.Fatal(err)
		}
		return testLedger{state, l.t}
	}
	for _, applier := range []testLedger{restore(), l} {
		applier.applyBatch(Batch{PowerEvidence: evidence})
		applier.expectDraw(0, expectedWatts)
	}
	if restored := restore(); !reflect.DeepEqual(listCounters(l.State), listCounters(restored.State)) || !reflect.DeepEqual(l.machines, restored.machines) {
		l.t.Fatal("the state differs from that of its snapshot")
	}
}

func (l testLedger) expectLastEvent(expected string) {
	l.t.Helper()
	if actual := l.events[len(l.events)-1]; actual.Action != expected {
		l.t.Fatalf("last event = %+v, expected %s", actual, expected)
	}
}

var siteOutage = PowerEvidence{FeedOutages: []region.DomainID{0}}

// P2: each case that stays at 30 W lacks one part of the evidence.
func TestSharedFeedNeedsAllOfItsEvidence(t *testing.T) {
	cutSite := func(l testLedger) { l.suspendMachines(time.Minute, m1, m2, m3, m4, m5) }
	for name, test := range map[string]struct {
		play          func(testLedger)
		expectedWatts region.Milliwatts
	}{
		"a majority has rebooted": {func(l testLedger) { cutSite(l); l.rebootMachines(m2, m3, m4) }, 10},
		"it was dead before the cut": {func(l testLedger) {
			l.suspendMachines(0, m1)
			cutSite(l)
			l.rebootMachines(m2, m3, m4)
		}, 10},
		"a second cut came when a minority was back": {func(l testLedger) {
			cutSite(l)
			l.rebootMachines(m2, m3)
			l.suspendMachines(time.Minute, m2, m3)
			l.rebootMachines(m2, m3, m4)
		}, 10},
		"a minority has rebooted twice": {func(l testLedger) {
			cutSite(l)
			l.rebootMachines(m2, m3)
			l.rebootMachines(m2, m3)
		}, 30},
		"they rebooted one after another without a quorum": {func(l testLedger) {
			l.applyBatch(Batch{Time: l.Time() + time.Minute, TermStart: TermStartCold})
			l.rebootMachines(m2, m3)
			l.applyBatch(Batch{Registrations: []Registration{{Machine: m4, Previous: l.machines[m4].Registration, BootID: "second", Nonce: 1, HasOutlivedContact: true}}})
			l.confirmMachine(m4, l.index)
		}, 30},
		"a minority has rebooted": {func(l testLedger) { cutSite(l); l.rebootMachines(m2, m3) }, 30},
		"they rebooted one after another": {func(l testLedger) {
			l.suspendMachines(0, m1, m5)
			for _, id := range []region.MachineID{m2, m3, m4} {
				l.suspendMachines(time.Minute, id)
			}
			l.rebootMachines(m2, m3, m4)
		}, 30},
		"one is confirmed in its old boot": {func(l testLedger) {
			l.suspendMachines(time.Minute, m1, m2, m3, m4)
			l.rebootMachines(m2, m3, m4)
		}, 30},
		"one was heard in its old boot": {func(l testLedger) {
			cutSite(l)
			l.confirmMachine(m5, l.index)
			l.suspendMachines(0, m5)
			l.rebootMachines(m2, m3, m4)
		}, 30},
		"one ran on a battery, and then rebooted": {func(l testLedger) {
			l.suspendMachines(time.Minute, m1, m2, m3, m4)
			l.suspendMachines(time.Minute, m5)
			l.rebootMachines(m2, m3, m4, m5)
		}, 30},
		"it has booted since the cut": {func(l testLedger) {
			cutSite(l)
			l.rebootMachines(m1, m2, m3, m4)
			l.raiseGeneration()
			l.startInstance("db/0")
			l.suspendMachines(time.Second, m1)
		}, 30},
	} {
		t.Run(name, func(t *testing.T) {
			l := newFedLedger(t, fedRegion)
			test.play(l)
			l.expectDrawAfter(siteOutage, test.expectedWatts)
		})
	}
}

func TestSharedFeedMustBeDeclared(t *testing.T) {
	l := newFedLedger(t, strings.Replace(fedRegion, "shared_feed: true", "shared_feed: false", 1))
	l.applyBatch(Batch{TermStart: TermStartCold})
	l.rebootMachines(m2, m3, m4)
	l.expectDrawAfter(siteOutage, 30)
}

// P3: a shared feed frees power only.
func TestSharedFeedClosesNoGrantAndIsRefutedByTheOldBoot(t *testing.T) {
	for name, returnMachine := range map[string]func(testLedger){
		"the same agent": func(l testLedger) { l.confirmMachine(m1, l.index) },
		"a new agent":    func(l testLedger) { l.registerAgent(m1, "first", l.buildState("db/0", region.PhaseRunning)) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newFedLedger(t, fedRegion)
			l.applyBatch(Batch{TermStart: TermStartCold})
			l.rebootMachines(m2, m3, m4)
			l.expectDrawAfter(siteOutage, 10)
			l.expectPhase("db/0", region.PhaseRunning)
			if l.MayReplace(0) {
				t.Fatal("db/0 may be replaced without a fence")
			}
			returnMachine(l)
			l.expectLastEvent(FalseFeedAlarm)
			l.expectStops("")
			l.suspendMachines(0, m1)
			l.expectDrawAfter(siteOutage, 30)
		})
	}
}

func TestUnpoweredMachineIsChargedForItsNextBoot(t *testing.T) {
	l := newFedLedger(t, fedRegion)
	l.applyBatch(Batch{TermStart: TermStartCold})
	l.rebootMachines(m2, m3, m4)
	l.expectDrawAfter(siteOutage, 10)
	l.rebootMachines(m1)
	l.raiseGeneration()
	l.startInstance("db/0")
	l.expectDrawAfter(siteOutage, 30)
	l.expectLastEvent(FeedOutageEvent)
}

// P2, P3: a reading from before the machine's last grant proves nothing.
func TestOffReadingMustFollowTheLastContact(t *testing.T) {
	l := newFedLedger(t, fedRegion)
	readOff := func(kind target.Kind) PowerEvidence {
		return PowerEvidence{OffReadings: []OffReading{{target.Target{Kind: kind}, l.index}}}
	}
	l.expectDrawAfter(readOff(target.Machine), 30)
	l.suspendMachines(0, m1)
	l.expectDrawAfter(readOff(target.Domain), 30)
	delayed := readOff(target.Machine)
	l.confirmMachine(m1, l.index)
	l.suspendMachines(0, m1)
	l.expectDrawAfter(delayed, 30)
	l.expectDrawAfter(readOff(target.Machine), 10)
	if !l.MayReplace(0) || !l.machines[m1].MayBeLate {
		t.Fatalf("m1 = %+v, expected an automatic fence that permits a replacement", l.machines[m1])
	}
	l.submitControl(ActionFence, "m1")
	if l.machines[m1].MayBeLate {
		t.Fatal("m1 may be late after an operator's fence")
	}
}

// P2, P3: a normal scheduler without lumen gate starts db/0 at the next boot of m1, before the ledger learns of that boot.
func TestEvidenceFreesOnlyWhatWaitsForLumenAfterABoot(t *testing.T) {
	for name, test := range map[string]struct {
		serviceType   string
		isAtGate      bool
		expectedWatts region.Milliwatts
	}{"no gate": {"daemon", false, 30}, "lumen gate": {"daemon", true, 10}, "gated service": {"gated", false, 10}} {
		for _, hasFenceAgent := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, fence agent %t", name, hasFenceAgent), func(t *testing.T) {
				l := newRunningLedger(t, strings.NewReplacer("name: db,", "name: db, type: "+test.serviceType+",", "run_watts: 95", "run_watts: 0").Replace(fedRegion))
				l.handOverWithGate(test.isAtGate)
				l.applyBatch(Batch{TermStart: TermStartCold})
				l.rebootMachines(m2, m3, m4)
				l.applyBatch(Batch{ArmsAfterOutage: true})
				evidence := siteOutage
				if hasFenceAgent {
					evidence = PowerEvidence{OffReadings: []OffReading{{target.Target{Kind: target.Machine}, l.index}}}
				}
				l.expectDrawAfter(evidence, test.expectedWatts)
				if actual, expected := l.MayReplace(0), hasFenceAgent && test.isAtGate; actual != expected {
					t.Errorf("MayReplace(db/0) = %t, expected %t", actual, expected)
				}
				l.submitControl(ActionFence, "m1")
				l.expectDrawAfter(PowerEvidence{}, 10)
			})
		}
	}
}

// P2: the gate has not yet run in the new boot.
func TestFencedMachineWithAGateIsChargedAgainAtItsNextBoot(t *testing.T) {
	l := newRunningLedger(t, fedRegion)
	l.handOverWithGate(true)
	l.suspendMachines(0, m1)
	l.expectDrawAfter(PowerEvidence{OffReadings: []OffReading{{target.Target{Kind: target.Machine}, l.index}}}, 105)
	l.rebootMachines(m1)
	l.expectDrawAfter(PowerEvidence{}, 125)
}

// handOverWithGate hands the region over, and reports whether m1 has reached lumen gate.
func (l testLedger) handOverWithGate(isAtGate bool) {
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	l.applyBatch(Batch{Reports: []Report{{Machine: m1, Registration: l.machines[m1].Registration, Sequence: 1, IsAtGate: isAtGate}}})
}

func TestStayOffFreesIdleWattsUntilTheyFitAgain(t *testing.T) {
	l := newFedLedger(t, fedRegion)
	l.expectControl(l.buildControl(ActionStayOff, "m1"), false)
	l.suspendMachines(0, m1)
	l.submitControl(ActionFence, "m1")
	l.expectWave("big/0", ReasonBudget)
	l.submitControl(ActionStayOff, "m1")
	l.expectDrawAfter(PowerEvidence{}, 0)
	l.startInstance("big/0")

	allowOn := l.buildControl(ActionAllowOn, "m1")
	if err := l.CheckControl(&allowOn); err == nil || !strings.Contains(err.Error(), "needs 10 W of headroom, and domain site lacks 5 W") {
		t.Fatalf("CheckControl(allow_on) = %v, expected the headroom and the shortfall", err)
	}
	l.applyBatch(Batch{Controls: []Control{NewBudgetControl(0, 105*region.Watt)}})
	l.submitControl(ActionAllowOn, "m1")
	l.expectDrawAfter(PowerEvidence{}, 105)
}

func TestMachineThatShouldStayOffIsChargedOnItsReturn(t *testing.T) {
	l := newFedLedger(t, fedRegion)
	l.suspendMachines(0, m1)
	l.submitControl(ActionStayOff, "m1")
	l.startInstance("big/0")
	l.rebootMachines(m1)
	l.expectDrawAfter(PowerEvidence{}, 105)
	l.expectLastEvent(FalseStayOffAlarm)
}
