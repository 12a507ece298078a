# The rename of a machine started its retired instance

- **Found by:** a model testing the operator's tools.
- **Symptom:** An instance was held after its downtime in standby. During a recovery a manifest renamed its machine, and it was listed with its old data.
- **Cause:** The hold passed only between the rows of one machine, and a renamed machine is a new one to the plan.
- **Fix:** Under entry version 3, the hold passes to the service's instance on the machine that gets the address in the same change.
- **Cost:** On a replaced host that keeps the address, the instance needs a passing probe or `lumen start`.
- **Test:** `TestHoldOutlastsTheRenameOfItsMachine`; script repair/104.
