# A drill of real services had findings for healthy ones

- **Found by:** a model testing reports.
- **Symptom:** Exit status 1 for a short `start_timeout`, or at `--speed 10`.
- **Cause:** The measures took the durations of the default scenario.
- **Fix:** They take real starts as possible and instant, and wait for them in clock time. A real start that hangs therefore ends a fast drill later.
- **Test:** `TestRealStartIsStartableAndNotShortenedBySpeed`; script reports/16.
