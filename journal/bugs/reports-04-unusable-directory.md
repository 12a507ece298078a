# lumen doctor passed with directories and programs that a start cannot use

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** It passed with deleted keys or directories, no free inode, hung disks, a missing interpreter, or a program that its `user` cannot execute.
- **Cause:** It called only `statfs`, ignored its errors, and looked for programs as the agent's user.
- **Fix:** Each host opens its directory as a start does, and syncs a nameless file within 2 s. Programs are judged by their modes and their `#!` lines.
- **Cost:** Up to three syncs on each host for each run. A permission that only an ACL grants is reported as missing.
- **Test:** `TestReportNamesADirectoryThatCannotStart`, `TestReportNamesAStorageCheckThatHangs`, `TestCheckLaunchesFindsWhatFailsAfterTheFork`; scripts reports/04, reports/09 and agent/28.
