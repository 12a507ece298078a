# A dead service became ready at the endpoint of a former caller

- **Found by:** a model testing the fixes of the agent and the gates.
- **Symptom:** After a rollout, another program got the old pod's endpoint. When the new pod died, the service stayed listed, and its dependent started.
- **Cause:** The fix of `gated/02` kept a replaced caller as a spare one, and probed it whenever an instance failed.
- **Fix:** A caller that was ready, fails, and loses its instance to another is forgotten. If it was alive and recovers, it counts again only after its next call. A call also displaces another service's caller at the same host address and undeclared port. A deleted caller that was never seen ready, or whose instance a plan removed, is still probed.
- **Test:** `TestReplacedCallerIsKeptOnlyWhileItMayBeStarting`, `TestReplacedCallerOfAnUnreadyGrantIsForgotten`, `TestCallerIsForgottenIfAnotherServiceHasItsDynamicPort`; script `gated/80`.
