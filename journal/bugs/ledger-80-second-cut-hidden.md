# A power cut after a partial outage kept a lowered min_ready

- **Found by:** a model testing the fixes of the ledger.
- **Symptom:** A dependent started with 1 of 3 instances of its database. The fix of ledger/70 had caused this.
- **Cause:** The second cold start counted as another election, since most machines of the first were still silent.
- **Fix:** If it loses a confirmed machine, it becomes the outage, and keeps the losses of the first.
- **Test:** `TestPowerCutAfterAPartialOutageEndsALoweredMinReady`; script ledger/80.
