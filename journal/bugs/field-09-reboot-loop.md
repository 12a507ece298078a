# A machine in a reboot loop was never reported or replaced

- **Found by:** a model testing lost machines on real processes.
- **Symptom:** After 12 boots in 176 s, with `replace_after: 20s`, there was no replacement and no stall.
- **Cause:** Each boot restarted the clock of its silence, the age of its start and its count of failed attempts.
- **Fix:** The ledger counts the boots in a row that ended before an instance was ready. From three on, the unready instances are lost, the diagnosis names the machine, and it takes no replacement.
- **Result:** Simulated with `lumen simulate`, for a start of 100 s on a machine that loses power every 80 s for 39 minutes: its dependent is ready after 381 s, and was after 2,460 s.
- **Rejected:** Letting the silence clock run on across short boots. A lost machine also frees reservations and is queried for a fence, which is wrong for one that is heard; a restarted node would forget it; and `status` would wait for `replace_after`.
- **Test:** `TestRebootLoop`, `TestInstanceOfAMachineInARebootLoopIsReplaced`, `TestRebootLoopIsAStall`; field/09.
