package scheduler

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
)

func TestInstancesThatFailTogetherRetryApart(t *testing.T) {
	const instanceCount, failureCount = 100, 7 // the backoff is then at its maximum
	for _, isGroup := range []bool{false, true} {
		service := "{name: app, machines: [" + strings.Repeat("m1, ", instanceCount) + "]}"
		if isGroup {
			service = strings.Replace(service, "app,", "app, start_together: true,", 1)
		}
		l := newTestLeader(t, PolicyDefault, `
domains: [{name: site, budget_watts: 10000}]
machines: [{name: m1, address: 127.1.0.1, domain: site}]
services: [`+service+"]")
		for range failureCount {
			l.advanceTime(maxBackoff)
			l.reportStarts("app", region.PhaseExited)
		}
		// A group's quorum takes one pass and its other members the next, so each second that ends at a pass counts.
		const passInterval = time.Second / 2
		largestWave, earlierCount, startingCount := 0, 0, 0
		for elapsed := passInterval; elapsed <= maxBackoff; elapsed += passInterval {
			l.advanceTime(passInterval)
			count := l.state.CountMachineStarts(0)
			if count > 0 && (elapsed < maxBackoff*2/3 || isGroup && count <= instanceCount/2) {
				t.Fatalf("with start_together %t, %d retries after %v", isGroup, count, elapsed)
			}
			largestWave, earlierCount, startingCount = max(largestWave, count-earlierCount), startingCount, count
		}
		if startingCount != instanceCount || isGroup && largestWave != instanceCount || !isGroup && largestWave > instanceCount/8 {
			t.Errorf("with start_together %t, %d of %d instances have retried, %d of them in one second", isGroup, startingCount, instanceCount, largestWave)
		}
	}
}

// The idle members wait for the max_starts of their service, so they are never parked.
func TestRetryKeepsItsTurnWhileItsMachineIsFull(t *testing.T) {
	l := newTestLeader(t, PolicyDefault, `
domains: [{name: site, budget_watts: 1000}]
machines: [{name: m1, address: 127.1.0.1, domain: site, max_starts: 2}]
services:
  - {name: single, machines: [m1]}
  - {name: broken, start_together: true, min_ready: 2, max_starts: 2, machines: [m1, m1, m1, m1, m1]}`)
	machine, retryCount := l.state.GetMachine(0), 0
	for round := range 40 {
		l.advanceTime(maxBackoff)
		if round >= 20 && l.state.GetInstance(0).Phase == region.PhaseStarting {
			retryCount++
		}
		report := ledger.Report{Registration: machine.Registration, Sequence: machine.Sequence + 1}
		for id := range region.InstanceID(len(l.instances)) {
			report.Instances = append(report.Instances, region.InstanceState{Grant: l.getLatestGrant(id), Phase: region.PhaseExited})
		}
		l.applyBatch(ledger.Batch{Reports: []ledger.Report{report}})
	}
	if retryCount < 4 {
		t.Errorf("single/0 had %d of the last 20 turns, expected at least 4", retryCount)
	}
}
