# Relay candidates without a path to the ledger suspended their group

- **Found by:** a model checking a record of lookups under faults, as a lead.
- **Symptom:** Machines that could reach every ledger node were suspended while their three candidates could not.
- **Cause:** An agent took replies without a leader for an election, and tried the nodes only after 4 s plus up to 1 s for each 100 machines.
- **Fix:** A relay says how long no node at all has replied to it. In the first 4 s without a leader, its agents count that as silence.
- **Cost:** An update has a new field. If all ledger nodes are silent for over 2.5 s, each agent dials them for up to 2 s; a node admits 500 of those connections a second.
- **Why the simulation missed it:** The simulated faults of a path left one candidate connected.
- **Test:** `TestAgentWhoseRelaysAreCutOffDialsTheLedgerBeforeItIsSuspended`; script `record/43`.
