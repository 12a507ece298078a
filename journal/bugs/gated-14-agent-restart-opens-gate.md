# A restart of the agent opened a gate that did not fit

- **Found by:** a model testing gated services and the handover.
- **Symptom:** 500 W were released under a budget of 250 W.
- **Cause:** A registration clears the callers, and the leader judged the gate before they had connected again.
- **Fix:** After a later registration in one boot, the leader waits for a heartbeat that is 1 s newer. Such a gate opens 1 to 2 s later.
- **Test:** `TestRestartOfAnAgentOpensNoGateBeforeItsCallersReturn`; script `gated/14`.
