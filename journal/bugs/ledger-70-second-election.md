# A second election hid a power cut

- **Found by:** a model testing controls across outages.
- **Symptom:** A lowered `min_ready`, waivers and stops from before the cut stayed in force. The fix of ledger/03 had caused this.
- **Cause:** The second cold start became the outage, and had lost no machine.
- **Fix:** A cold start is no new outage while most machines of the previous one are silent.
- **Test:** `TestSecondElectionDoesNotHideAnOutage`; script ledger/70.
