# Wrong error statuses, readable Raft files, and leaked sockets

- **Found by:** a model testing clients.
- **Symptom:** 400 or 200 for unknown names; mode 0644; one socket for each request to a hung node.
- **Cause:** Errors of names had no type; Pebble's default modes; no timeout of the dial and the handshake.
- **Fix:** 404 with JSON; a file system that restricts modes; a timeout of 10 s. Existing files keep their modes until they are replaced.
- **Test:** `TestUnknownRouteGetsAJSONError`, `TestStoreIsReadableOnlyByItsOwner`; script clients/10.
