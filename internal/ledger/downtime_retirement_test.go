package ledger

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func (l testLedger) forceHandover() {
	l.applyBatch(Batch{Controls: []Control{{Action: ActionHandover, IsForced: true}}})
	l.passTime(time.Second)
}

// P3
func TestEveryInstanceThatFailsItsProbeIsHeld(t *testing.T) {
	for fields, phase := range map[string]region.Phase{
		"probe: {http: /health, port: 8008}":     region.PhaseRunning,
		`type: oneshot, probe: {exec: ["true"]}`: region.PhaseCompleted,
		"port: 1":                                region.PhaseStarting,
	} {
		t.Run(fields, func(t *testing.T) {
			l := newRunningLedger(t, regiontest.TwoMachines+"services: [{name: db, machines: [m1], "+fields+"}]")
			l.expectWave("db/0")
			l.reportPhase("db/0", phase)
			l.forceHandover()
			if phase.IsReady() {
				l.reportDown("db/0")
			}
			l.passTime(62 * time.Second)
			l.expectHolds("db/0")
		})
	}
}

func TestAddedInstancesEndNoHold(t *testing.T) {
	l := newStandbyLedger(t)
	l.reportDown("db/0")
	l.passTime(2 * time.Minute)
	l.expectActivation(l.stageManifest(standbyRegion+`  - {name: new, probe: {exec: ["true"]}, machines: [m3`+strings.Repeat(", m3", 11)+"]}"), "")
	l.passTime(time.Hour)
	l.expectHolds("db/0")
}

func TestInstancesThatWereDownAtTheHandoverExcuseNoRetirement(t *testing.T) {
	l := newRunningLedger(t, standbyRegion)
	l.startInstance("disk/0")
	l.forceHandover()
	l.reportDown("disk/0")
	l.passTime(62 * time.Second)
	l.expectHolds("disk/0")
}

func TestPortChangeKeepsTheDowntime(t *testing.T) {
	l := newStandbyLedger(t)
	l.reportDown("db/0")
	l.passTime(45 * time.Second)
	activation := l.stageManifest(strings.Replace(standbyRegion, "port: 2", "port: 4", 1))
	activation.HoldsTakeovers = true
	l.expectActivation(activation, "")
	l.passTime(20 * time.Second)
	l.expectHolds("db/0")
}

func TestHoldOfOneshotOutlastsAgentRestart(t *testing.T) {
	l := newRunningLedger(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1], type: oneshot, probe: {exec: ["true"]}}]`)
	l.expectWave("db/0")
	l.reportPhase("db/0", region.PhaseCompleted)
	completion := l.buildState("db/0", region.PhaseCompleted)
	l.forceHandover()
	l.reportDown("db/0")
	l.passTime(62 * time.Second)
	l.registerAgent(m1, l.machines[m1].BootID, completion)
	l.hearAllMachines()
	l.expectHolds("db/0")
}
