# What the operator was told that was false

**Problem.** Trials from outside found statements in `status`, the dashboard and the report that no data supported. They had three causes: a condition over an empty
set counted as true, missing data was replaced by a default, and old data was judged by the present clock.

Each test below was copied to `927113b` and failed there as shown. They use real processes, and Chromium for the pages.

| test | on `927113b` | change |
| --- | --- | --- |
| `TestE1StalledDrillIsNotReportedAsServing`, `TestE1DarkDomainsDoNotBeatTheHealthyRun` (simulated) | A `serving_seconds` with nothing ready, and with 214 services unserved | It needs every admitted service, and at least one. `settled_seconds` has the former meaning. |
| `TestE2RestartOfTheLeaderLosesNoTime` | 521 s for a recovery of over 923 s | Each node saves the ledger time. |
| `TestE3NoTimeIsInventedBeforeTheFirstBoot`, `…WhileANeededMachineIsDead` | A forecast, and the previous start in the chart | No boot seen means no boot expected. `waits_for` names the cause. |
| `TestE4ExplanationWithoutQuorumGivesNoAdvice`, `TestE4DashboardWithoutQuorumGivesNoAdvice` | A stall and a command | Old data keeps only states and counts. |
| `TestE5LedgerOutageIsNoMachineFault` | "machine fault: silent" for all machines | A suspension in a term's first entry is a ledger outage. |
| `TestE5StatusWithoutLeaderNamesOnlyDeadNodes` | 4 nodes unreachable, with 1 down | Nodes without a leader send each other a notice twice a second. |
| `TestE6ReportNamesWhatIsStillDown`, `…TheWaitForAnOperator`, `TestE6KeptDrillUpdatesItsReport` | No such text; "No operator acted." | The summary, `operator_seconds`, and an updated file. |
| `TestE8DashboardIsAccurate` | The old query stays, `machine/m3` has no match, and there is no total time, at which the test ends | |
| `TestE9TextIsNotForgedOrMisleading` | A forged line, and a `Hold:` line | |

## Ledger time

| option | verdict |
| --- | --- |
| The leader appends an entry with only the time, every few seconds | Not built. It loses the time for which all ledger processes are down, and an idle ledger would write for ever. |
| The wall clock | No. A host may boot with any date. |
| Each node saves its boot ID, its clock and the ledger time, without a sync | Chosen. Within one boot nothing is lost. After a reboot, the host's downtime is, and the time since the last save that reached the disk. |

The saved time applies only to the recovery in which it was saved. Otherwise a node that had been right about an old recovery would lengthen a new one.

## The total time in `status`

The ledger does not know which instances are startable; only a diagnosis does. The timeline's samples become coarser with age, so a time read from them would drift by up to 64 s.
The sampler therefore keeps each new maximum of ready instances at which all services were ready, with the time of its entry. `status` takes the first that reaches 99%.

## Wrong guesses

- **Which machines are still booting.** The first rule was "one booted in the last 3 minutes". A restarted node replays the boots and dates them to its own start, so the test still got a
  forecast of 81 s. Now the time since the last boot must also be shorter than the span over which boots were seen.
- **Unreachable nodes.** Killing a majority did not reproduce it: the few survivors all campaign, and so hear each other. It needs a live majority without witnesses, in which most nodes only
  vote. The first fix let a node speak only after its own campaign, and the test still failed: a campaign does not get a reply from every live node.

## Limits

An action counts as a repair if the successful start followed it within 2 minutes, so an unrelated action at that moment can be named. Only waits on the critical path are listed as ended stalls.
