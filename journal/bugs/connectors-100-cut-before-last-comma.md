# A cut before the last comma of a CSV row was accepted

- **Found by:** a model testing the clients and connectors.
- **Symptom:** If the header and the rows ended in a comma, a file that was cut inside the last named cell passed: port `5432` was read as 54.
- **Cause:** The test for a truncated row counted only the named columns.
- **Fix:** It counts every cell of the header.
- **Cost:** A complete last row that alone lacks the last comma needs a line ending.
- **Test:** `TestTruncatedLastRowIsRefused`; `last_row_without_last_comma` of script connectors/100.
