# A renamed machine started an instance in an empty directory

- **Found by:** a model testing the operator's tools.
- **Symptom:** After a port change and then a rename of its machine, an instance was ready in the empty `db-5001-0`, beside its data in `db-5000-0`.
- **Cause:** A renamed machine is a new one to the plan, which records directories for each machine.
- **Fix:** `last-launch` records a hash of the machine's name. A launch under another name is checked as one after `lumen recover`, and fails with the directories to rename.
- **Cost:** Each launch with a port lists the machine's directories. An instance without a port, or that an earlier release launched last, is still unprotected. A refusal by the leader would cover those, but also every replaced host that keeps its address.
- **Test:** `TestRenamedMachineRefusesAnotherDirectory`; script repair/97.
