# A base file's probe of a revision used the host port

- **Found by:** a model testing the change that caused it.
- **Symptom:** A probe under `revisions` without a `port` was sent to the pod's own address with its host port, so the pod never became ready.
- **Cause:** The mapping to the container port was deleted with the import's own `revisions`, as was the part of the test that covered it.
- **Fix:** Both are restored.
- **Test:** `TestBaseProbeKeepsTheContainerPortWhileThePodIsPending`.
