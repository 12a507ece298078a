# Suspensions of healthy machines sustained the overload that caused them

- **Found by:** a model testing the full-size drill.
- **Symptom:** The drill with dead machines suspended healthy ones 124,989 times.
- **Cause:** Each suspension enlarged the deltas, which made more heartbeats late. The leader allowed only for its own lag.
- **Fix:** While heartbeats are late in most relay groups, a suspension waits up to 10 s. No wave is chosen meanwhile, which lowers the load. [The measurements](../full-size-drill.md#postponed-suspensions).
- **Cost:** In such an overload, a machine that does die stops grants for up to 10 s, and lookups for most of that.
- **Replaced:** That cost [stopped whole recoveries](field-01-late-agents-stop-the-region.md), and the postponement is gone.
