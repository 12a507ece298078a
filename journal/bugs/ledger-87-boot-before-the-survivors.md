# A boot during a restart of the ledger ended controls

- **Found by:** a model testing the fixes of the ledger.
- **Symptom:** Most machines were off, and all ledger nodes restarted. If a machine registered before the survivors were heard, a lowered `min_ready` and the waivers ended.
- **Cause:** That registration began a recovery at the second cold start, although the machine had been off since the first and was no evidence of the second.
- **Fix:** Until a machine that survived the first outage reboots, a recovery begins at the first. The second stays pending, and begins a recovery of its own if they did lose power.
- **Cost:** After a real second power cut, the controls last until one of those machines registers, and `lumen report` can show two recoveries.
- **Test:** `TestControlsOutlastALedgerRestartUntilASurvivorReboots`; script ledger/87.
