# A return with another port lost the data directory

- **Found by:** a model testing the core.
- **Symptom:** `db/0` left m1:5000 for m2:6000. `lumen move db/0 m1` started it in the empty `db-6000-0`, which a rollback or a move to port 5000 then kept.
- **Cause:** Only a former row with the same port gave a moved instance its directory, and a port change passes on the present one.
- **Fix:** A move inherits the directory that the instance left on that machine at any port. The leader refuses it if the directory that is named after the new port has data, such as a copy.
- **Cost:** Such a move to a silent machine or an old agent needs `--directories-checked`.
- **Test:** `TestMoveBackAtAnotherPortReturnsToItsDirectory`; script plans/64.
