# A stopped replacement kept its spare slot after a move

- **Found by:** a model testing the core.
- **Symptom:** After `lumen stop web` and the move of `web/0`, a later loss of its machine got no replacement, although the spare machine was idle.
- **Cause:** The move ended the hold of the original only, and a held replacement was never retired.
- **Fix:** From entry version 3, a held replacement without a process is retired once its original is removed and not held.
- **Test:** `TestStoppedReplacementIsRetiredAfterTheMoveOfItsOriginal`; script plans/61.
