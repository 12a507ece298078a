# `recover` accepted a machine's `applied-plan.bin`

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** Every later plan change failed.
- **Cause:** A machine's copy lacks the other machines' commands, and only the plan was decoded.
- **Fix:** `recover` refuses such a file unless another source has that version.
- **Test:** repair/09. It has no Go test.
