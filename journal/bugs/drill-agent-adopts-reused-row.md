# An emulated agent adopted the instance of another machine

- **Found by:** a model running the fault tests on many cores.
- **Symptom:** `TestPlanChangesDuringFaults/inline` failed in about a third of its runs, with a false ready report or an event from the wrong machine.
- **Cause:** The drill's table had one row for each instance ID, without the machine. An agent that restarted with an outdated plan took the attempt in a reused row for its own. Real agents read their own processes, and were not affected.
- **Fix:** The row holds the machine of its attempt, and an agent resumes only its own.
- **Test:** `TestTableHidesTheAttemptOfAnotherMachine`, and the unchanged fault test.
