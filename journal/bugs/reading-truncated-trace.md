# A trace that was cut between two rows passed

- **Found by:** a model testing reports.
- **Symptom:** `lumen verify` exited 0.
- **Cause:** A prefix of a trace was a valid trace. Outside tools fix the columns and events, so no end record can be added.
- **Fix:** The first and the last row are marked by trailing zeros in `seconds`. A trace with only the first mark is truncated.
- **Cost:** Two rows of a trace have more than three decimals. Traces of earlier releases have no marks.
- **Test:** `TestTraceThatIsCutBetweenRowsIsRefused`.
