# After lumen recover an after_fence instance never started

- **Found by:** a model testing ledger repair and upgrades.
- **Symptom:** It waited with a free budget after every machine had registered.
- **Cause:** The scheduler parks it on its own machine while any machine is unaccounted, and the last registration woke no other machine.
- **Fix:** That registration or fence wakes all.
- **Test:** `TestLastAccountedMachineWakesTheOthers`; script repair/72. repair/79 is the rolling upgrade from both releases, which found no fault.
