# After an address change, discovery listed an endpoint that was never ready

- **Found by:** a model testing discovery and its clients.
- **Symptom:** Answers gave the new address of a machine without end, while its instance listened only at the old one.
- **Cause:** Answers take the address from the active plan. The ready record outlasted the change, and a `notify`, `running` or `exec` probe cannot notice it.
- **Fix:** The activation suspends the machine (ledger version 3). The saved record of an instance has the address of its launch. With another one it is adopted as unready, and each probe also needs a TCP connection at the new address. An agent of an earlier release lacks that check.
- **Cost:** After an address change, an instance without a TCP port stays unready until it is restarted.
- **Why the simulation missed it:** No simulated plan change alters the address of a machine.
- **Test:** `TestMachineWithANewAddressIsSuspendedUntilItIsHeardUnderThatPlan`, `TestInstanceWithAFormerAddressIsReadyOnlyOnceItListensAtThePresentOne`; script `clients/03`.
