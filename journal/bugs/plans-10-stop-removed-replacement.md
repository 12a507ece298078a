# `--stop-removed` ignored the replacement of a removed service

- **Found by:** a model testing plan changes.
- **Symptom:** The change was reported as having no difference, and the replacement kept running.
- **Cause:** The leader counted only declared rows, while the activation also stopped replacements.
- **Fix:** Both use `ListRemovedToStop`, and the warning names replacements.
- **Test:** `TestStopRemovedStopsTheReplacementOfAnEarlierRemoval`; script plans/10.
