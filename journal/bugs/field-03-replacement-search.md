# The choice of machines for replacements grew faster than the region

- **Found by:** a model simulating generated regions with 3% of the machines dead.
- **Symptom:** `replace: always` added 2 CPU seconds at 4,000 machines, and 88 at 16,000.
- **Cause:** A search that found nothing checked the ports of every machine three times, and a service that fitted nowhere repeated it 8 times in each round. A large service also counted its stalled instances at each entry.
- **Fix:** [Sets of unsuitable machines](../replacement.md#the-cost-of-a-search), and one count in 15 s for a service of over 1,000 instances.
- **Test:** `TestSearchVisitsExactlyTheSuitableMachines`, `TestLargeServiceCountsItsStalledInstancesAgain`; field/03.
