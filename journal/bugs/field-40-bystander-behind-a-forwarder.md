# A slow bystander behind a DNS forwarder got an observed edge

- **Found by:** real `redis-cli` processes behind Unbound.
- **Symptom:** A service that had asked for nothing got an edge, although the same lookups accompanied another service on more machines.
- **Cause:** That comparison used the machines' present lookups. Those of the true client are gone once it is ready, and the bystander was judged later.
- **Fix:** A suspicion remembers that it had a better suspect, until another of its starts has the lookup.
- **Test:** `TestLateBystanderGetsNoEdgeAfterTheBetterSuspectIsReady`; field/40.
