# A handover killed the daemon of an external instance

- **Found by:** a model testing the fixes of the agent.
- **Symptom:** A daemon whose `stop_command` failed got SIGKILL. The fix that ends those retries at a handover had caused this.
- **Cause:** The handover closed the grant without a successful `stop_command`, against IN9, and the end of a grant terminates each process with its marker. A first fix kept up the retries while such a process lived, which left it unlisted.
- **Fix:** A handover withdraws the stop and keeps the grant open. Probes resume at once, the record saves the withdrawal, and a later stop order reaches the same grant.
- **Cost:** An instance that was never ready stays starting, with its `start_watts`, until a probe or a later stop succeeds. The record has the new field `is_stop_withdrawn`.
- **Test:** `TestForkedDaemonIsListedAfterAWithdrawnStopUntilTheNextOrder`, `TestObsoleteStopCommandIsNotRepeated`, `TestRunningProbeProvesNothingAfterAWithdrawnStop`, `TestStopOrderIsRepeatedAfterItsWithdrawal`; scripts agent/37 and agent/91.
