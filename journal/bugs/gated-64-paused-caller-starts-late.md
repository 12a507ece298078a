# A paused caller started without its dependency

- **Found by:** a model testing gated services and the handover.
- **Symptom:** It started 12 s after the dependency had exited.
- **Cause:** A release waited in the socket for as long as the caller was paused.
- **Fix:** A caller ignores a release that may be over 1 s old, and calls again.
- **Test:** `TestReleaseThatWasSentDuringAPauseIsIgnored`; script `gated/64`.
