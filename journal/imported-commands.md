# The commands of imported services

**Problem.** The generated commands had run only against stubs. Against real systemd and the real Compose client they broke a budget, deadlocked a boot, or failed outright.
Both tools act on a whole graph, and Lumen needs them to act on one service.

## Starting one unit

| option | result |
| --- | --- |
| `systemctl start` | It starts what the unit wants, without a grant, and waits for a start that Lumen has given up on. |
| `--job-mode=ignore-requirements` | A database starts without its mount. The order still holds, so `After=multi-user.target` waits for the gate. |
| A drop-in with a condition that only a grant satisfies | It must be installed on each host, and an operator's own `systemctl start` then silently does nothing. Not built. |
| Starting the other requirements one by one | Separate transactions lose the order among them, and the import cannot see mounts from `fstab`. Not built. |
| **A transient unit that takes over the other relations**, then `--job-mode=ignore-dependencies` | systemd resolves everything but the imported services, in one transaction, and a failed requirement fails the start. |

A target or an omitted unit that would pull in an imported service is started in the same way first. The commands are therefore built after the base file's `omit` is known. They are shell, not a
`lumen` subcommand, so that they can be read in the manifest. A unit with no such relation keeps the plain command. `BindsTo=` became a hard edge, because systemd stops a unit whose bound unit is inactive.
Not covered: a requirement with `StopWhenUnneeded=` may stop when the transient unit ends.

A stop uses `ignore-requirements`, so that a restart leaves the dependents running. That alone was wrong: Debian's `postgresql.service` is empty, and its servers are generated units that are `PartOf=` it.
The command now stops such parts too. A `oneshot` runs its stop command whenever its start did not succeed, because `systemctl start` exits on SIGTERM while the unit goes on.

`systemctl disable` deletes every link to a unit. The import now lists the links through which the boot starts one, and masks only those.

## The gate

A target waits for the units that it wants, if both have default dependencies. The drop-in turns them off and restates the others. `Wants=lumen-gate.service` would survive the package's removal, but would
also start the scheduler after a failed gate. Deleting the drop-ins at removal would lose the gate after a reinstallation. A link to the packaged file has neither fault: systemd ignores it while it is broken.

## Compose

Compose checks the whole project before any command. `--profile '*'` would add the errors of services that are never used. A rewritten copy of the project would go stale. The commands instead pass an
override on standard input that resets `depends_on` on cycles, and `profiles` of required services. `docker compose config --hash` is the same with and without it, so no container is created again.
The same override fixes a port that Docker would otherwise choose from a range, which does create that container again, once.

## How the tests failed before

Each test was copied onto the code of the first release. systemd 252 boots in its own namespaces in about 0.2 s. Compose 5.5.1 talks to a mock engine; no Docker engine has run these commands.

| test | result on the first release |
| --- | --- |
| `TestF1StartPullsInOnlyUnitsWithoutAGrant` | The start waited for a hung unit that it wants, until the timeout of 60 s. |
| `TestF1StoppedOneshotKeepsItsPowerUntilItsUnitEnds` | The unit was still activating after its grant had closed. |
| `TestC2DeadUnitRestartsWithoutItsDependents` | Without its line for `unready_timeout`: the unit was still dead after 3 minutes. Run by hand, the stop command also stopped the dependent. |
| `TestF2AdviceKeepsAliasesAndTheNextImport` | No note named a link or the disabled unit. |
| `TestF3GateDoesNotHoldTheBootTarget`, `TestF3ImportedUnitDoesNotWaitForTheHandover` | Timeouts after 60 s |
| `TestF3SchedulerStartsAfterThePackageIsRemoved` | `systemctl start kubelet` exited with status 5. |
| `TestF4LinksMeanWhatTheyDoToSystemd` | The wrong set of services |
| `TestF5ComposeAcceptsCommandsWithProfiles`, `TestF5ComposeAcceptsCommandsBesideACycle` | "no such service: cache"; "dependency cycle detected" |
| `TestF6DeclarationsKeepTheirMeaning`, `TestF6ComposeStartsWhatTheManifestDeclares` | All seven were misread; the start failed with the registry down. |
| `import_F7_backstage`, `import_F8_kubernetes` | No service was found; the instances were in the order of their nodes. |
| `TestF9TablesAsPeopleAndDataFramesWriteThem`, `TestF9StrayQuotesDropNoRowSilently` | Three files were refused; a row was dropped without an error. |
| `manifest_F10_memory` | "fatal error: out of memory" |
