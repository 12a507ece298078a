# An agent restart changed the offsets of a rotated log

- **Found by:** a model testing the clients.
- **Symptom:** A reader skipped lines without `has_gap`, or printed them twice.
- **Cause:** The count of rotated bytes was only in memory.
- **Fix:** It is saved in `output.log.offset`.
- **Test:** `TestReadLogContinuesAcrossRotations`; script `clients/60`.
