# An instance that was added under a stop outlasted the power cycle

- **Found by:** a model testing controls across outages.
- **Symptom:** It stayed held, and its dependents never started. The fix of ledger/05 had caused this.
- **Cause:** Its order had the date of the plan change, at which its machine was silent.
- **Fix:** It has the date of the stop that holds it. One on a new machine is not held.
- **Test:** `TestAddedInstanceHasTheDateOfTheStopThatHoldsIt`, `TestInstanceOnANewMachineIsNotHeld`; script ledger/71.
