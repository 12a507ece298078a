package verify

import "testing"

// P1 and P5: the ledger never suspends m1. An entry's sequence is its term.
func TestDeadInstanceLeavesAnswersAndGatesWithinBound(t *testing.T) {
	const died, listed = "10 power_off m1;", " lookup db index=103 lists=0"
	runRuleCases(t, protocolHeader, protocolServices, "0 apply node=1 index=99 sequence=2;"+databaseRecorded, []ruleCase{
		{"at the bound", died + "19" + listed, ""},
		{"past the bound", died + "19.1" + listed, "dead_answer"},
		{"unreported exit", "10 exit db/0; 19.1" + listed, "dead_answer"},
		{"exit behind a hung disk", "9 agent_fault m1 hang_disk; 10 exit db/0; 19 agent_return m1 hang_disk; 19.1" + listed, "dead_answer"},
		{"exit during a long pause", "9 agent_fault m1 pause_agent; 10 exit db/0; 21 agent_return m1 pause_agent; 22" + listed, "dead_answer"},
		{"hang within its probes", "10 unready db/0; 40" + listed, ""},
		{"hang past its probes", "10 unready db/0; 40.1" + listed, "dead_answer"},
		{"heartbeat held by a relay", "9 agent_fault m3 pause_agent;" + died + "13 agent_return m3 pause_agent; 22" + listed, ""},
		{"failover", died + "15 apply node=2 index=103 sequence=3; 19" + listed, ""},
		{"past the bound with a failover", died + "15 apply node=2 index=103 sequence=3; 19.1" + listed, "dead_answer"},
		{"late failover", died + "35 apply node=2 index=103 sequence=3; 36" + listed, "dead_answer"},
		{"start at the bound", died + "21 grant+start app/0 index=103", ""},
		{"start past the bound", died + "21.1 grant+start app/0 index=103", "hard_dependency"},
	})
}
