# A trial by a new operator

Can someone who knows only the manual find and end a stall? A language model tried it at 77bb608, with the README, `docs/` and the
commands' help, and without the source or `examples/stalls`. No person has done this trial.

It wrote a region of 9 machines, 10 services and 23 instances, in 6 domains on three levels, and six variants that stall. Each ran
as a real `lumen drill --keep --speed 30` on a loaded 2-core machine. All six reached `SERVING` without a restart of Lumen.

| stall | did `lumen status` alone suffice? | repair |
| --- | --- | --- |
| Hard cycle | Yes | `apply`, with one edge soft |
| A base service fails 9 times | Yes | `retry`; the backoff would also have ended it |
| Dark domain | For the cause. It showed one of two moves, and afterwards suggested moving the removed instance. | `fence`, two `move`s from `explain` |
| Only instance on a dark machine | Yes | `fence`, `move` |
| Low budget | Yes, but `doctor` failed no check. | `budget set` |
| A dead machine holds power | No. The stall was the machine, with the advice to edit the manifest. The power came second, as no stall. | `fence` |

Each drill printed 0 violations, but four had stopped checking before the repair, because a run ends once nothing more can start.
`lumen report`, which checks grants only, also found 0 in those four.

## What changed

- **A kept drill keeps checking**, and prints its count again at the exit. Extending the whole run would delay the measures until Ctrl-C,
  and count the suggested `kill -9` as a violation, so only the checker continues.
- **The forecast said 11 s for a chain of 100 s.** The first guess was that the drill's first start had recorded its zero durations; it
  records none. The node had timed the starts in its replayed log, as it would after a real power cut. It now discards replayed starts and
  those of earlier recoveries, and said 124 s at the same step. Timing by ledger time would need another array of all instances.
- **Stranded power** is a stall as soon as its machine is. That alone made the status worse: with both overdue, the waiting services counted
  under the machine. A dead machine now ranks last among the ways to reach `min_ready`.
- `status` shows all commands of its first blocker, names a service that an outage holds, and says what to do without a leader.
- `doctor` runs the feasibility checks of `lumen check`. Without a quorum it no longer suggests `member remove`, which needs one.
- `stop` of a machine or domain warns when it holds every instance of a service. `start` and `retry` say when they will start nothing.
- `lumen budget DOMAIN WATTS`, without `set`, exited with 0. It now fails, wrong arguments print the usage, and a misspelled service gets a suggestion.

Repeated with these changes, `status` alone gave the cause and the repair of all six, and each drill, checked until its exit, had 0 violations.

## Not changed

- `status` shows one cycle, and does not say which edge to make soft.
- One stopped service makes the region `STOPPED`. Removed instances that still run appear in `lumen plans`, not in `status`.
- With `--json`, a refusal is text on standard error. `logs` takes no service name.
- A drill prints `serving_seconds` and `stalls 0` for a region that `status` calls `STALLED`: its measures omit what cannot start.

## A second trial: deploying from the manual

Can a new operator deploy a region from the manual? The reader was again a language model, with the README and `docs/`, and without the Go source.

It deployed the example of `docs/describe.md` on three hosts. Each was a set of network, mount and PID namespaces on one machine. A power cut killed all of a host's
processes, and each boot had a new boot ID. Unsynced writes were not lost. There was no systemd, so the reader ran the units' `ExecStart` commands directly.
The package, the units, the SSH steps and the upgrade were not tried.

| step | result |
| --- | --- |
| First start, with BusyBox missing and then only on the agent's `PATH` | `store` failed to launch. `explain` and `doctor` gave the cause. The region served once BusyBox was on the default `PATH`. |
| Power cut of all hosts | `SERVING` about 3 s after the boot, unattended, with 0 violations in `lumen report`. |
| Power cut, after which the machine of `store` stayed off | `STALLED` after 2 minutes. The suggested `fence` and `move` cleared it, and `store` ran without its data. |
| That machine returned | `stop` and `move` returned `store` to its data. |

The manual now has the commands for a host without systemd, the default `PATH` among the host's requirements, and the steps to move an instance with data away and back.
The runbook says that a dead machine is no stall at first, and sends a crash loop to `explain` before `logs`.

Four texts of the product misled, and were changed: the error for a missing executable lacked the default `PATH`, a move without a destination read "1 instance to region",
the report called a whole wait a stall, and a recovery of 0.449 s "took 0s". Two remain. After a failed launch, `status` still suggests `lumen logs`, which has no output then.
The critical path counts the start of each step but the last under `dependencies`, which is a released JSON field.
