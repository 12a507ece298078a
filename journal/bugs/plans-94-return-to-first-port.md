# A move back at the first port got a sibling's data

- **Found by:** a model testing plan changes.
- **Symptom:** As in plans/65, but with the service at its first port again, db/0 served the data of db/1.
- **Cause:** Only a move to a new row was checked for a directory that two rows share. If the sibling was removed, the reuse of its row also erased that record.
- **Fix:** The plan does not record which of the two instances was there last, so the return of either, at any port, is refused while that directory has data, unless `--directories-checked` is passed. The sibling's row is not reused while the first instance is declared on another machine.
- **Test:** `TestReturnToADirectoryThatTwoInstancesHadIsUncertain`, `TestReturnToTheDirectoryOfARemovedSiblingIsUncertain`; script plans/94.
