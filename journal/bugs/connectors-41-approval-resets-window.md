# The approval of a small hold reset the removal window

- **Found by:** a model testing recent fixes.
- **Symptom:** `lumen sync` removed 18 of 42 instances within a minute, and the operator had approved the removal of one.
- **Cause:** Any approval dropped the recorded peak sizes, also that of one hard dependency's removal.
- **Fix:** The peaks are dropped only if the approved size was beyond their limits.
- **Test:** `TestApprovalOfASmallRemovalKeepsThePeaks`; script connectors/41.
