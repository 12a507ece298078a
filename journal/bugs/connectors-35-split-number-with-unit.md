# An unquoted `1,200 W` was read as 1

- **Found by:** a model testing the operator's tools.
- **Symptom:** `200 W` went into an ignored column, and `lumen check` passed a region that exceeds its budget.
- **Cause:** The test for a split number required both cells to be bare numbers.
- **Fix:** It matches the joined text, with an optional currency sign and unit.
- **Cost:** A row with more commas than the header is also refused for two real cells such as `4,750 W PSU,`. [A later fix](connectors-100-release-manifests-refused.md) considers the column.
- **Test:** `TestSplitNumberWithAUnitIsRefused`; script connectors/35.
