# A crash loop starved the retries of another service on its machine

- **Found by:** the liveness search with undeclared dependencies, region 4565.
- **Symptom:** After 3 failed attempts an instance got no further grant, while the members of a broken group took turns in its machine's `max_starts`.
- **Cause:** A retry that was parked for its full machine left the queue, and returned to its end. Members that waited for their service's `max_starts` were not parked, and so always preceded it.
- **Fix:** A parked retry keeps its position.
- **Test:** `TestRetryKeepsItsTurnWhileItsMachineIsFull`.
