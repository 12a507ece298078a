# A CSV file with a comma after every row was refused

- **Found by:** a model testing the fixes of the file readers.
- **Symptom:** `m,10.0.0.1,site,150,4,` under five columns was an error, though `fef1084` read it correctly.
- **Cause:** The fix of connectors/12 took any two adjacent whole numbers in such a row for one split number.
- **Fix:** If every row has the extra comma, only the form `1,200` is refused. In a file with both kinds of row, `150,4,` may be 150.4 and an empty cell, and stays refused.
- **Test:** `TestTrailingCommaInEveryRowIsAccepted`, `TestMisplacedRowsAndCellsAreRefused`.
