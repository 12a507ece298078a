# CSV rows and cells were lost silently

- **Found by:** a model testing the importers and the sync.
- **Symptom:** `lumen check` passed a region whose idle machines exceed the budget.
- **Cause:** Rows above the header were judged by their first cells, a CR file with one LF was one line, and any number of cells was accepted.
- **Fix:** One test of the required columns recognizes a row, with and without quotes. A row whose cell count shows joined or split cells is refused.
- **Cost:** A comma-separated file whose rows have a last comma that the header lacks is refused if a row has two adjacent whole numbers.
- **Test:** `TestMisplacedRowsAndCellsAreRefused`, `TestReadTableAcceptsSpreadsheetDialects`; script connectors/12.
