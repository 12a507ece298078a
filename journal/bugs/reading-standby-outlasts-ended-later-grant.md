# A recovered standby outlasted a later grant that had ended, or was a replacement

- **Found by:** a model that read the change, before any release.
- **Symptom:** After `lumen recover` from a backup in standby, the gate of a machine opened although Lumen had run a `oneshot` or a replacement there since. Another scheduler could run the `oneshot` again.
- **Cause:** The [search for a later grant](repair-140-recover-ends-standby.md) covered only open grants of the instances that the backup had on that machine.
- **Fix:** It covers the machine's inventory.
- **Test:** `TestRecoveryKeepsStandbyUnlessMachinesShowItsEnd`.
