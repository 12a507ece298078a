# A probe of the base file got the container port of another mapping

- **Found by:** a model testing the fix of connectors/96, which had caused it.
- **Symptom:** An instance from `instances_file` was listed by the answer of its metrics port.
- **Cause:** The mapping came from the entry's `port` or the pod's first.
- **Fix:** It comes from the port of the declared instances. If those differ, none applies.
- **Test:** `TestBaseProbeGetsTheContainerPortOfItsInstance`; script connectors/113.
