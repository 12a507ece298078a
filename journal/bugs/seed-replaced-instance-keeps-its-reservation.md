# A replaced instance kept its reservation after a change to `replace: never`

- **Found by:** the protocol simulation, seed 30,681,368.
- **Symptom:** Under a tight budget, a service never started, although it had its dependencies and fitted.
- **Cause:** A replacement outlasts a plan change to `replace: never`, and the ledger then refuses to start its original. The scheduler moved such an original to the end of the sequence only under `after_fence`, so later instances waited for a start that could not happen.
- **Fix:** It does so under every policy but `always`, as the ledger's rule does.
- **Cost:** As under `after_fence`, the original may no longer fit when its replacement ends.
- **Test:** `TestInstanceThatMustNotRunBesideItsReplacementReservesNoSurge`, and the seed in `TestSeedsOfFormerStalls`.
