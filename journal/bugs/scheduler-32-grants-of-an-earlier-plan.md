# The sequence ignored the open grants of an earlier plan

- **Found by:** a model testing the core.
- **Symptom:** Beside a removed instance that still ran, priority 4 started first, and priority 0 then did not fit.
- **Cause:** The sequence counted only declared instances, at the active plan's watts.
- **Fix:** It is also built beside those grants, and that one is used unless it leaves more out. Otherwise the reservations assume that the operator stops them, since yielding would turn that wait into a permanent stall.
- **Cost:** While such grants are open, each rebuild builds two sequences.
- **Test:** `TestSequenceFitsBesideTheGrantsOfAnEarlierPlan`; script scheduler/32.
