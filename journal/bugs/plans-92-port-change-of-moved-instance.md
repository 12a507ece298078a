# A port change undid a move

- **Found by:** a model testing the operator's tools.
- **Symptom:** A manifest that changed only the port returned a moved instance to its former machine, in an empty directory.
- **Cause:** The manifest matched neither end of the move, so that was a removal and an addition.
- **Fix:** The leader refuses that manifest for a service that may have data.
- **Test:** `TestPortChangeDoesNotUndoAMove`; script plans/92.
