# A report from files omitted stalls, and gave false causes

- **Found by:** a model testing reports.
- **Symptom:** Exit status 0 from node directories or a history; "no progress" for stranded power or a pause (pages/03).
- **Cause:** The report ended at the last event, and knew of no orders.
- **Fix:** The end record of a history has the end time, and the report reads `time.json`, which now says for how long the node has known of no leader. The recording has the pause.
- **Test:** `TestReportFromDirectoriesLastsWhileALeaderIsKnown`, `TestReportOfAHistoryHasTheStallsAndCausesOfItsRun`, `TestWaitUnderAnOrderNamesIt`; script reports/12.
