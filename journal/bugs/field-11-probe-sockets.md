# Probes used up a machine's source ports

- **Found by:** comparing Lumen with the public failures of other probers.
- **Symptom:** With 150 instances that answer 503 while they load, and a declared port in the ephemeral range, 66 of 198 `bind` calls of another program failed, and a healthy instance left the answers.
- **Cause:** Each probe left its source port in `TIME_WAIT` for a minute.
- **Fix:** A probe's socket [ends without that state](../probes.md#probes-held-every-source-port). Only 20 `tcp` probes a second still close as before.
- **Cost:** An instance that has not closed the connection gets a reset after the end of file.
- **Test:** `TestProbesLeaveFewSourcePortsInTimeWait`; script `field/11`.
