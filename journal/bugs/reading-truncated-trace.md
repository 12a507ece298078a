# A trace that is cut between two rows passes

- **Found by:** a model testing reports.
- **Symptom:** `lumen verify` exits 0.
- **Cause:** A prefix of a trace is the valid trace of a shorter run. Outside tools read and write the format, so it can get no end record.
- **Fix:** None. Trailing zeros in `seconds` of the first and the last row did detect a cut, but broke a reader that compares times as text.
- **Test:** `TestKnownTraceThatIsCutBetweenRowsPasses`, expected to fail.
