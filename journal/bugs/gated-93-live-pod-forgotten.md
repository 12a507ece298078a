# The agent forgot a live pod

- **Found by:** a model testing the clients and connectors.
- **Symptom:** After a restart of its container or of the agent, a healthy pod never counted again.
- **Cause:** The agent took a failing pod for a deleted one.
- **Fix:** It [checks whether the pod exists](reading-pod-existence.md).
- **Test:** `TestDepartedGrantClosesOnlyOnceItsPodIsDeleted`, `TestFailingPodIsKeptWhileItExists`; script gated/93, whose pods now have network namespaces.
