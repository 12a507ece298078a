# A refused instance hid the sibling that had to start first

- **Found by:** region 2,002,032 of the liveness search with a fault in another domain.
- **Symptom:** After a power cut of a tight domain, a service and its dependent with `scope: machine` stayed idle although an order fitted.
- **Cause:** A refusal deferred all instances of that service in its domain. Under a reordering, the answer also depends on the machine.
- **Fix:** It then defers only the instance.
- **Test:** `TestRefusedInstanceDoesNotHideItsSiblingOnAnotherMachine`.
