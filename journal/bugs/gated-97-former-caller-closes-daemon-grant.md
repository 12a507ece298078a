# A former caller closed the grant of a daemon, which then ran twice

- **Found by:** a model testing the clients and connectors.
- **Symptom:** After a plan had made a gated service a daemon, each call of its former unit started another process in the same data directory.
- **Cause:** An instance keeps the ID of its last caller. A call with that ID closed any open grant, without a signal. So did the check for deleted pods.
- **Fix:** Both apply only to gated instances.
- **Test:** `TestFormerCallerClosesNoGrantOfADaemon`; script gated/97.
