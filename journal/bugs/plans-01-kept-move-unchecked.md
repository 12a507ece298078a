# A kept move was not checked against a later manifest

- **Found by:** a model testing plan changes.
- **Symptom:** A service became ready through the listener of a moved instance, and a moved instance started without its local dependency.
- **Cause:** The manifest was validated without the moves that override it.
- **Fix:** `checkKeptMoves` checks ports and local dependencies on the built plan, and refuses the change.
- **Test:** `TestKeptMoveIsCheckedAgainstALaterManifest`; script plans/01.
