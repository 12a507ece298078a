# A renamed machine ran an instance twice

- **Found by:** a model testing the operator's tools.
- **Symptom:** After `lumen apply` had renamed a running machine, its new agent started a second process in the same data directory.
- **Cause:** A new name is a new machine ID. Neither the ledger nor the agent relates the processes of two IDs.
- **Fix:** `CheckTakeovers` refuses to give a machine the address of a removed one that may have a process. Gated instances do not count, because no agent starts them.
- **Cost:** A machine must be stopped before it is renamed. A dead one must be fenced before another takes its address.
- **Test:** `TestMachineIsRenamedOnlyWithoutProcesses`; script repair/96.
