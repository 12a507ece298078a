# An emulated preparation lost its timeout

- **Found by:** the protocol simulation, seed 2,681,000 with `forcesPauses`.
- **Symptom:** A hung preparation never ended, and held the `max_starts` of its service. Only the simulation was affected.
- **Cause:** An agent launched it 1 ms after the ledger had activated a plan without that `prepare`, and before it received that plan. The emulator took the timeout from the ledger's plan, which had none. A real agent takes the command and its timeout from its own plan.
- **Fix:** The simulation passes the timeout of the agent's plan to the emulator.
- **Test:** `TestPreparationHasTheTimeoutOfTheAgentPlan`.
