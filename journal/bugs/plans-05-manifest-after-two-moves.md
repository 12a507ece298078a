# The manifest of the placement after two moves removed a running instance

- **Found by:** a model testing plan changes.
- **Symptom:** The instance left discovery, and its duplicate waited for the port.
- **Cause:** The origin of one move outranked the destination of another at that placement, although the manifest had ended the first move.
- **Fix:** An origin whose destination is matched ranks below the destinations. A service is matched once more for each link of such a chain.
- **Test:** `TestManifestAfterTwoMovesKeepsEachInstance`; plans/05.
