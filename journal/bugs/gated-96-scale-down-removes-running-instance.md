# A scale-down removed the gated instance that ran

- **Found by:** a model testing the clients and connectors.
- **Symptom:** Before a handover, the remaining task left discovery, and its dependents stalled.
- **Cause:** Of two instances with one machine and port, a plan kept the first, whichever had the process.
- **Fix:** It keeps a gated one with a process. A pod that is deleted before the handover has one until `lumen wait --exited`.
- **Test:** `TestScaleDownKeepsTheGatedInstanceThatRuns`; script gated/96.
