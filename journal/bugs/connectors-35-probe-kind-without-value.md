# `probe: {http: }` became a TCP probe

- **Found by:** a model testing the operator's tools.
- **Symptom:** `lumen check` passed, and the service got the default probe.
- **Cause:** YAML reads an omitted value as `null`, which selects the default.
- **Fix:** A kind without a value counts as empty, which is an error unless another kind is selected. An explicit `null` still selects the default.
- **Test:** `TestProbeKindWithoutAValueIsRefused`; script connectors/35.
