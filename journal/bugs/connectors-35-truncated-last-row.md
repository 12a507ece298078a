# A CSV file that was cut inside its last row was accepted

- **Found by:** a model testing the operator's tools.
- **Symptom:** `600` was read as 60, and the lost cells got their defaults.
- **Cause:** Any row could omit its last cells.
- **Fix:** A last row without a line ending is refused if it has fewer cells than the header and every other row. A cut within the last cell or between rows leaves a valid file.
- **Cost:** A complete last row that alone omits cells needs a line ending.
- **Test:** `TestTruncatedLastRowIsRefused`; script connectors/35.
