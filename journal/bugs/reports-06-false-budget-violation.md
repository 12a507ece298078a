# A report called P2 violated after `stay-off` or a shared feed

- **Found by:** a model testing reports.
- **Symptom:** `lumen report` exited 1 with a draw that the ledger had not charged.
- **Cause:** The recording had neither `StaysOff` nor `IsUnpowered`.
- **Fix:** The recording has a column of machine flags, one byte for each recorded machine. Recordings of earlier releases lack it, and keep the false violation.
- **Test:** `TestWattsFreedByStayOffAreNoViolation`; script reports/06.
