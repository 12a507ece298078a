# A starting instance lost its probe to a new plan

- **Found by:** a model testing the fixes.
- **Symptom:** Behind an open gate, a slow `external` instance was listed before it was ready, or never listed and stopped at `start_timeout`.
- **Cause:** [An earlier fix](gated-99-unknown-revision-never-ready.md) gave the active plan's probe to any starting instance that failed its own, as each does at first.
- **Fix:** That applies only to a pod with a revision, and after a withdrawn stop.
- **Cost:** A caller without a revision that was never ready gets a corrected probe only with its next grant.
- **Test:** `TestStartingInstanceKeepsItsProbeBehindOpenGate`; script agent/39.
