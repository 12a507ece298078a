# `1.200` beside `950,5` was read as 1.2

- **Found by:** a model testing the operator's tools.
- **Symptom:** With a tab-delimited table, `lumen check` passed a region that exceeds its budget.
- **Cause:** The delimiter alone decided what `1.200` means, although other cells showed a decimal comma. `1,200` beside `950.5` between semicolons had the same defect.
- **Fix:** Such a number is ambiguous if other watts or seconds in the file have the other decimal mark.
- **Test:** `TestGroupedNumberBesideAnotherDecimalMarkIsRefused`; script connectors/35.
