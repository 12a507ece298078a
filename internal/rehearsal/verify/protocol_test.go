package verify

import (
	"math/rand/v2"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

var protocolHeader = history.Header{Speed: 1, Detail: history.DetailProtocol}

const (
	protocolServices = `{name: db, machines: [m1, m3], min_ready: 1}, {name: app, machines: [m2], depends_on: [db]},
		{name: mon, machines: [m1, m3], start_together: true}, {name: serial, machines: [m1, m2], max_starts: 1}`
	// The run begins from an earlier run's disks, at index 100.
	databaseStarted = `1 apply node=1 index=100; 1 register+accept m1 index=101; 1 register+accept m2 index=101
		1 register+accept m3 index=101; 1 apply+confirm node=1 m1 index=101; 1 confirm node=1 m3 index=101
		2 apply node=1 index=102; 2 grant+start db/0 index=102;`
	databaseRecorded = databaseStarted + "3 ready+report db/0 running sequence=1; 4 apply node=1 index=103; 4 acknowledge m1 sequence=1 index=103;"
	databaseExited   = "10 exit+report db/0 exited sequence=2; 11 apply node=1 index=104; 11 acknowledge m1 sequence=2 index=104;"
	appExited        = "6 start+exit+report app/0 exited sequence=1;"
	databaseSilent   = "11 apply+suspend node=1 m1 index=104;"
	databaseRebooted = "10 power_off+boot m1; 10 register m1 nonce=2; 11 apply+accept m1 nonce=2 index=104;"
)

// P1, P2 and P3.
func TestGrantsAndReports(t *testing.T) {
	runRuleCases(t, protocolHeader, protocolServices, databaseStarted, []ruleCase{
		{"ready without a report", "3 ready db/0; 4 grant+start app/0 index=103", "ready_record"},
		{"granted before the report", "3 ready+report db/0 running sequence=1; 4 grant+start app/0 index=102", "ready_record"},
		{"acknowledgement lost", "3 ready+report db/0 running sequence=1; 4 grant+start app/0 index=104", ""},
		{"report without readiness", "3 report db/0 running sequence=1", "false_ready_report"},
		{"replay on another node", "3 apply node=2 index=100", ""},
		{"different entry", "3 apply node=2 index=100 digest=5", "divergence"},
		{"group member sees no grant", "50 grant+start mon/0 index=110; 51 grant db/1 index=111; 70 apply index=112", "start_together"},
		{"group member is behind", "50 grant+start mon/0 index=110; 70 apply index=112", ""},
	})
	runRuleCases(t, protocolHeader, protocolServices, databaseRecorded+"5 grant app/0 index=103", []ruleCase{
		{"valid", "6 start app/0", ""},
		{"no grant", "6 start db/1", "grant"},
		{"earlier registration", "6 register+accept m2 nonce=2 index=104; 6 grant app/0 nonce=2 index=104; 9 start app/0", "grant"},
		{"late record of a launch", "6 register m2 nonce=2; 6.5 start app/0", ""},
		{"earlier boot", "6 power_off+boot m2; 6 register m2 nonce=2; 6.5 start app/0", "grant"},
		{"gate closed just now", databaseExited + "17 start app/0", ""},
		{"gate closed by an exit", databaseExited + "19 start app/0", "ready_record"},
		{"gate closed by a suspension", databaseSilent + "19 start app/0", "ready_record"},
		{"overtaken record of a launch", databaseSilent + "19 start app/0 delay=2", ""},
		{"overtaken record of a late launch", databaseSilent + "21 start app/0 delay=2", "ready_record"},
		{"overtaken record of an entry", "14 apply+suspend node=1 m1 index=104 delay=3; 19 start app/0", "ready_record"},
		{"exit after an earlier start", appExited + databaseExited + "19 grant+start app/0 generation=2 index=103", "ready_record"},
		{"suspension after an earlier start", appExited + databaseSilent + "19 grant+start app/0 generation=2 index=103", "ready_record"},
		{"reboot after an earlier start", appExited + databaseRebooted + "19 grant+start app/0 generation=2 index=103", "ready_record"},
		{"paused before the launch", "6 agent_fault m2 pause_agent;" + databaseExited + "90 agent_return m2 pause_agent; 90 start app/0", ""},
		{"granted while live", "6 grant db/0 generation=2 index=104", "duplicate"},
		{"open grant forgotten", "6 grant app/0 generation=2 index=104", "lost_record"},
		{"returned grant", "6 report app/0 returned sequence=1; 7 grant+start app/0 generation=2 index=105", ""},
		{"short suspension", "6 grant+start serial/0 index=103;" + databaseSilent + "20 grant+start serial/1 index=105", "start_limit"},
		{"long suspension", "6 grant+start serial/0 index=103;" + databaseSilent + "41 grant+start serial/1 index=105", ""},
	})
}

// P4.
func TestReportedFailuresPermitAWaiver(t *testing.T) {
	const services = `{name: log, machines: [m1]}, {name: app, machines: [m2], depends_on: [{service: log, kind: soft}]}`
	const twoFailures = `1 register+accept m1 index=1; 1 register+accept m2 index=1; 2 grant+start+exit+report log/0 exited sequence=1
		4 grant+start+exit+report log/0 generation=2 exited sequence=2`
	runRuleCases(t, protocolHeader, services, twoFailures, []ruleCase{
		{"three failures", "7 grant+start+exit+report log/0 generation=3 exited sequence=3; 8 grant+start app/0", ""},
		{"repeated report", "7 register+report log/0 nonce=2 generation=2 exited; 8 grant+start app/0", "soft_dependency"},
		{"unreported exit", "7 grant+start+exit log/0 generation=3; 8 grant+start app/0", "soft_dependency"},
	})
}

// P3 and P5.
func TestLookups(t *testing.T) {
	const secondRecorded = "5 grant+start+ready+report db/1 running sequence=1 index=103; 6 apply+acknowledge m3 sequence=1 index=104;"
	const majorityLost = "10 node_fault node=1; 10 node_fault node=2;"
	runRuleCases(t, protocolHeader, protocolServices, databaseRecorded, []ruleCase{
		{"valid", "99 lookup db index=103 lists=0", ""},
		{"before the record", "5 lookup db index=102 lists=0", "unready_answer"},
		{"record of the earlier run", "5 lookup db index=103 lists=0 lists=1", "unready_answer"},
		{"undeclared index", "5 lookup db index=103 lists=9", "unready_answer"},
		{"ready_count too high", "5 lookup db index=103 lists=0 ready_count=2", "unready_answer"},
		{"after the exit", databaseExited + "12 lookup db index=104 lists=0", "unready_answer"},
		{"after the suspension", databaseSilent + "12 lookup db index=104 lists=0", "unready_answer"},
		{"confirmed, then replayed", databaseSilent + "12 apply+confirm m1 index=105; 13 apply+suspend node=2 m1 index=104; 14 lookup db index=105 lists=0", ""},
		{"after a reboot", databaseRebooted + "12 lookup db index=104 lists=0", "unready_answer"},
		{"adopted", "10 register m1 nonce=2; 10 report db/0 adopted nonce=2; 11 apply+accept m1 nonce=2 index=104; 12 lookup db index=104 lists=0", ""},
		{"5 s stale", databaseExited + "16 lookup db index=103 lists=0", ""},
		{"over 5 s stale", databaseExited + "16.1 lookup db index=103 lists=0", "stale_answer"},
		{"delayed reply", databaseExited + "60 lookup db index=103 lists=0 sent=12", ""},
		{"age over the limit", "5 lookup db index=103 lists=0 age=5.1", "stale_answer"},
		{"empty before the record", "5 lookup db index=102", ""},
		{"empty after the exit", databaseExited + "12 lookup db index=104", ""},
		{"falsely empty", "5 lookup db index=103", "empty_answer"},
		{"empty while suspended", databaseSilent + "12 lookup db index=104", "empty_answer"},
		{"subset", secondRecorded + "7 lookup db index=104 lists=1 ready_count=2", ""},
		{"record lost", secondRecorded + "7 lookup db index=104 lists=1", "lost_record"},
		{"5 s without a majority", majorityLost + "15 lookup db index=103 lists=0", ""},
		{"over 5 s without a majority", majorityLost + "15.1 lookup db index=103 lists=0", "answer_without_majority"},
		{"waits for the majority", majorityLost + "30 node_return node=1; 31 lookup db index=103 lists=0 sent=20", ""},
	})
}

func TestArbitraryEventsNeverPanic(t *testing.T) {
	declared, _ := historytest.LoadRegion(t, protocolServices+", {name: soft, machines: [m1], depends_on: [app, {service: mon, kind: soft}]}", "")
	layout := topology.New(declared)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		checker := NewChecker(layout, history.Header{Speed: 1, Detail: history.Detail(seed % 2)})
		errorCount := 0
		for step := range 2000 {
			index := region.LedgerIndex(random.IntN(50))
			if checker.Observe(&history.Event{
				Time: clock.Instant(step) * clock.Instant(time.Second), Kind: history.Kind(random.IntN(27)), Phase: region.Phase(random.IntN(11)),
				Machine: region.MachineID(random.IntN(4)), Service: region.ServiceID(random.IntN(6)), Index: region.InstanceIndex(random.IntN(3)),
				Generation: region.Generation(random.IntN(4)), Domain: region.DomainID(random.IntN(5) - 1), Node: region.NodeID(random.IntN(5)),
				Nonce: region.Nonce(random.IntN(3)), Sequence: region.Sequence(random.IntN(5)), LedgerIndex: index,
				Lookup: &history.Lookup{Answered: true, LedgerIndex: index, Instances: []region.InstanceIndex{region.InstanceIndex(random.IntN(3))}},
			}) != nil {
				errorCount++
			}
		}
		if errorCount == 0 || checker.CountViolations() == 0 {
			t.Fatalf("seed %d: %d errors and %d violations, expected some of each", seed, errorCount, checker.CountViolations())
		}
	}
}
