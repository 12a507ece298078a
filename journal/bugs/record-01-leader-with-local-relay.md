# A leader that heard only its local relay kept its office

- **Found by:** a model checking a record of lookups under faults.
- **Symptom:** After 30 s of a partition, answers listed 3 of 12 healthy instances, although both followers reached every machine.
- **Cause:** A node counted the whole group of each relay that it heard.
- **Fix:** A relay says for how long each machine is overdue, and a node counts the union of those that are not. A relay of an earlier build still counts for its group.
- **Cost:** A request of a relay has a new field, of up to one byte for each machine of a group with silent machines.
- **Why the simulation missed it:** No simulated node shares a host with a candidate.
- **Test:** `TestNodeReachesOnlyTheMachinesThatARelayHears`; script `record/01`.
