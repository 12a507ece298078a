# Concurrent drills failed tests that had no fault

- **Found by:** a run of `.ci/run`.
- **Symptom:** `TestBuiltinRegionSurvivesLeaderKillAndDeadMachine` killed the leader before the first start, and `TestA6SlowExecDelaysOnlyItsLaunch` failed. Both repeated with half the CPU time, the second in 2 of 45 runs.
- **Cause:** Two packages ran up to 11 drills at once on 2 cores, and a drill takes about half a core.
- **Fix:** All test processes of a host share one slot for each core, plus one. The first test plays the scenario's kill at its time or at the first start, whichever is later: that start takes 4.9 s on an idle host, and up to 8.6 s on a loaded one, against a kill at 7 s. The limit of 7 s now applies in simulated time.
- **Test:** The same two, and `TestBuiltinScenarioKillsTheLeaderBetweenStarts`.
