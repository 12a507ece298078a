# Unambiguous manifests of `fef1084` were refused

- **Found by:** a model testing the clients and connectors.
- **Symptom:** `95,100GbE,` before a last comma, a last row without an ignored cell, and `probe: {tcp: }` made a manifest invalid. The upgrade steps named no refused form, and a sync with such a base file was `failing` after the upgrade.
- **Cause:** The fixes of connectors/12 and connectors/35 judged a form without its column or its service.
- **Fix:** Two cells count as one number only if the first one's column can hold it, and a short last row as truncated only if a column that is read can be affected. `{tcp: }` selects the default if the service has a `port`. The upgrade steps begin with a check, and list each form that stays refused.
- **Cost:** The script first expected three more cases to be accepted. It now expects a message that the upgrade steps list, since each is also what a mistake looks like:
  - `last_row_without_port`: `db,m2` without a line ending is also what a cut leaves of `db,m21,5432`.
  - `both_decimal_marks`: beside `95.5`, `110,125` can be 110.125 or 110125.
  - `empty_yaml_null`: `http:` with a forgotten path would become a TCP probe.
- **Test:** `TestCellsThatCannotBeOneNumberAreAccepted`, `TestTruncatedLastRowIsRefused`, `TestProbeKindWithoutAValueIsRefused`; script connectors/100.
