# A lost instance was not replaced beside a sibling that could not start

- **Found by:** a model testing the scheduler.
- **Symptom:** The service stayed without a ready instance, although machines were free.
- **Cause:** Each instance that was not replaceable counted as one that would become ready.
- **Fix:** `countMissingInstances` leaves out those that are silent, failing, stopped, blocked or without power, and is limited to the lost ones.
- **Cost:** The leader recounts such a service every 15 s while it is below `min_ready`.
- **Test:** `TestLostInstanceIsReplacedBesideASiblingThatCannotBecomeReady`; script scheduler/09.
