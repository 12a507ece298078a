# A CSV title line was refused as a data row

- **Found by:** a model testing the clients and connectors.
- **Symptom:** `Exported:,2027-01-09` above the header made a manifest invalid that `fef1084` accepts.
- **Cause:** The fix of connectors/12 took any line with one word in each required column for a row.
- **Fix:** The first required column must hold a valid name, and none a label, a comment, a remark in parentheses or a rule.
- **Test:** `TestTitleWithOneWordInEachColumnIsSkipped`; script connectors/100.
