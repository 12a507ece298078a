# A plan change ignored what unregistered machines may run

- **Found by:** a model testing the ledger's repair.
- **Symptom:** After `lumen recover`, lower watts freed power that was in use, and the type of a running service could change.
- **Cause:** Former watts, former domains and the refusal all rested on known open grants.
- **Fix:** From entry version 3, an unaccounted machine keeps the former charges, and its worst case is the highest of them in each domain that it had. The change of type is refused.
- **Cost:** Lower watts free nothing on such a machine until it registers or is fenced.
- **Test:** `TestUnaccountedMachineKeepsItsFormerWattsAndDomain`, `TestTypeChangeIsRefusedForAnUnaccountedMachine`; script repair/52.
