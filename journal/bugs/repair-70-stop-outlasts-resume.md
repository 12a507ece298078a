# A stop outlasted lumen recover and lumen resume

- **Found by:** a model testing ledger repair and upgrades.
- **Symptom:** An instance whose stop was not repeated stayed stopped, against the manual. The fix of 1.10 had caused this.
- **Cause:** The hold was carried with the record.
- **Fix:** Stop orders end, and the region begins paused, as before.
- **Test:** `TestResumeAfterRecoveryEndsTheLostStops`; script repair/70.
