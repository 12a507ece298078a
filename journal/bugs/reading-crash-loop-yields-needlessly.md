# A crash loop lost power that nobody was waiting for

- **Found by:** a model testing the scheduler.
- **Symptom:** In simulations with a tight budget, a service or its dependent never started after a passing fault.
- **Cause:** Any unserved higher priority in the region made it yield after a minute. Once it had yielded it got no attempt, even if its rival could not start yet. It still counted as failing in its first minute of readiness, so its dependents lost their order.
- **Fix:** It yields early only to a higher priority that waits in one of its tight domains, is retried while it really fits, and is expected once it is ready. A fault that outlasts the start of a rival still ends in a stall. Until then it equals a permanent fault, which must not block the rival (scheduler/06), and the rival is never stopped for power (SC3).
- **Cost:** Under a tight budget, each failed attempt from the 7th to the end of `replace_after` requests a rebuild, and a higher priority may wait for the next such attempt.
- **Test:** `crash_loop_test.go` of the simulation, and `TestKnownStallOfACrashLoopThatOutlastsReplaceAfter`.
