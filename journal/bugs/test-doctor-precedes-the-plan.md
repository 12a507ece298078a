# A test ran `lumen doctor` before the agents had the new plan

- **Found by:** `TestE7RemovedDeadMachineIsNamedWithItsFence`, in 1 of 10 runs of all tests on 2 cores.
- **Symptom:** The check `agent_plans` failed within a second of `lumen apply`, which was true.
- **Cause:** The agents activate a plan after that command has returned.
- **Fix:** The test waits for that check. Its assertions are unchanged.
- **Test:** The same.
