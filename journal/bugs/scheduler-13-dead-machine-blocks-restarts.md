# A machine that died during a restart disabled `unready_timeout`

- **Found by:** models testing the scheduler and the ledger.
- **Symptom:** No other hung instance of the service was restarted again.
- **Cause:** The machine never became absent, because only starts and held instances made the leader propose that.
- **Fix:** Any ordered stop does too.
- **Test:** `TestMachineThatDiesDuringARestartBecomesAbsent`; scripts scheduler/13 and ledger/08.
