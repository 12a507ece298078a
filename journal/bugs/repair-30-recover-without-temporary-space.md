# `recover` took intact logs for damaged when `$TMPDIR` was full

- **Found by:** a model testing the operator's tools.
- **Symptom:** It exited 0, and a lowered budget rose to that of the manifest.
- **Cause:** Every failure to copy a log counted as damage of that log.
- **Fix:** A lack of space, descriptors, memory or permission fails the command.
- **Test:** `TestSalvageFailsWithoutATemporaryDirectory`; script repair/30.
