# An unquoted `1,200.00` was read as 1

- **Found by:** a model testing the operator's tools.
- **Symptom:** `lumen check` passed a region that exceeds its budget. It also refused a file with CR line endings and an LF in a quoted cell.
- **Cause:** The test for a split number accepted only digits, and any LF ruled out CR line endings.
- **Fix:** The test allows a fraction, and only an LF outside quotes counts.
- **Test:** The cases in `internal/manifest/input/table_test.go`; script connectors/34.
