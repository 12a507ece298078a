# Two signals let a gated unit pass, and a stop of a waiting unit hung

- **Found by:** a model testing the units by reading them.
- **Symptom:** After a signal to each of the two waiting calls, the unit's own `ExecStartPre=` ran without a grant. `systemctl stop` of a waiting unit took its whole `TimeoutStopSec=`, and left it failed.
- **Cause:** The drop-in must ignore the failure of a condition. systemd then runs the next one, even while it stops the unit.
- **Fix:** The second call has `--restart-unit`: it exits if the unit is stopping, and otherwise has systemd begin the start again. Only a further signal in the milliseconds before that request still passes.
- **Test:** `TestWaitingUnitRunsNothingAfterSignalsAndStopsAtOnce`; script `gated/83`, case `repeated`.
