# Starts that another supervisor makes

## Problem

An imported Kubernetes region passed `check` and then started nothing: pods have no commands, and the kubelet waited behind `lumen gate`. An imported
systemd host needed `Restart=no` and masked links. In both, Lumen had to take over *what* runs in order to decide *when*.

## Where a caller is matched with an instance

The plan has no pod names, and they change daily.

| option | result |
| --- | --- |
| Caller IDs in the plan | Each rollout would need a plan change before the next outage. Not built. |
| The ledger matches IDs with rows | It would store 2.1M names, and a repeated call would need a quorum. Not built. |
| **The agent matches, and reports one bit for each row** | Chosen. The ledger sees names only for callers that have no row, which `status` must print. |

A report carries the machine's whole set of callers, so a lost or merged report does no harm. A registration clears the set, because callers connect again to a new agent.

## Wrong guesses

- A gated instance first counted as Lumen's only while its caller waited. After a handover and a power cut, every other pod is then charged `run_watts`, and a short
  supply leaves nothing for the kubelet, without which no pod calls. This was found on paper. The type alone now decides.
- The ledger first added an instance for each unplanned caller as it applied the report. An idle replacement reserves its `start_watts`, so enough callers could keep their own
  dependency from starting. The scheduler now adds them, with the power test of replacements.
- An added instance skipped the port check, since its scheduler assigns ports. Protocol seed 30000141 then kept a declared daemon from its port for good.
- Seed 30000680 found an older stall: one hung member kept the surge of its whole `start_together` group reserved. Only unfinished members count now.
- The admission policy first created empty lists in one patch and filled them in the next. The API server drops empty lists between patches.

## The open gate without an agent

A pod cannot read the agent's directory, so the agent copies its marker beside the socket. A sandbox may have its own boot ID. A marker on a tmpfs is therefore
accepted whatever it names: it cannot be from an earlier boot.

## Callers behind the open gate

[Stored identities](caller-identity.md) have since replaced this search.
A caller was first tied to one row when it called. Pods move before the plan follows, and a deleted pod reports no exit, so rows kept dead callers while live ones had none.

| option | result |
| --- | --- |
| Probe every caller at all times | A node would probe each deleted pod until its next boot. |
| **Keep all callers, and probe the spare ones only while a row of their service fails** | Chosen. A row is unready from its failure threshold until that probe has passed. |

## systemd

| option | result |
| --- | --- |
| `ExecStartPre=` | A drop-in appends, so the unit's own `ExecStartPre=` would run before the grant. |
| A separate unit that the service requires | Each `systemctl start` of an active service would run it again, which looks like a restart. |
| `EXTEND_TIMEOUT_USEC` while waiting | It would keep the unit's timeout, but needs `NotifyAccess=`, which changes what the unit's own children may send. |
| `ExecCondition=` alone | systemd skips the unit for good if it cannot set up the command, as with a `User=` that does not exist yet. |
| **`ExecCondition=` whose failure is ignored, then `ExecStartPre=`, with no start timeout** | Chosen. `--invocation` makes the second call return at once after the first. |

A unit that fails for good never calls again, and would keep its `start_watts`. `ExecStopPost=` therefore reports the exit with `--exited`.

## Real Kubernetes

`benchmarks/kubernetes/power-cut.sh`: Kubernetes 1.34.3 and containerd 1.6.20, a control plane and 3 nodes in namespaces of one machine.
The application has 36 workloads in 6 levels and 48 pods. Each program works for 2 s, and then exits if a dependency is missing. Lumen starts the control plane and the
kubelets, and permits 10 starts at once. Without Lumen, each of those programs is restarted every second until it runs. The runs alternate.

[Performance](../docs/performance.md#real-kubernetes) has the present figures. These were the first, at commit `e2e6dc5` on 32 cores, in seconds from power-on:

| | first start of a pod | serving | restarts |
| --- | --- | --- | --- |
| Kubernetes alone | 3.2, 3.4, 3.7 | 193.8, 184.2, 350.1 | 95, 71, 85 |
| With Lumen | 11.0, 11.5, 11.7 | 29.1, 29.6, 29.7 | 0 |

Kubernetes alone loses its time to the kubelet's backoff, which doubles with each failed start. An application that retries its connections would gain far less.

With Lumen the first pod started 8 s later. After that, each level took 3.0 s: 2 s of the program, and about one period of the kubelet's poll for exited containers.
The guess that probes or grants delayed the levels was wrong.

| option | result |
| --- | --- |
| **Leave standby at once if half of the machines have rebooted** | Chosen. A new leader waited for `machine_timeout`, 4 s, since silence may be the ledger's own outage. A reboot needs no such wait. The region now arms 18 to 39 ms after the election. The first pod is 3.4, 7.0 and 6.9 s behind Kubernetes alone, at `8d0d742`. That is on 8 cores, so the change was not timed by itself. |
| Grant before every machine is heard | Rejected. With one machine absent the first start still waits those 4 s, which is how [old ready records](old-ready-records.md) are distrusted. |
| Wrap the main container's command, to save the kubelet's poll | Not built. It would save up to 1 s a level, but an admission policy cannot read an image's entry point. |

Of the remaining delay, 1.1 s pass before etcd's launch, mostly in the election. The kubelets then wait for the API server, and each pod runs one more container.

**A late node.** With `LATE_SECONDS=400`, one run each at `433044b`, both at once on a 4-core virtual machine: Lumen served 24 s after the node's power-on, with no restart and no eviction.
Kubernetes alone evicted 16 pods. It had 42 of 48 pods ready after 20 minutes and 243 failed starts, when the run was ended.

The power cut kills processes and keeps the page cache. Only hosts with cgroup version 1 have run the script.

## Real systemd

`go test ./internal/manifest/importer/systemd -run GatedUnits` boots systemd 252 with four units that keep `Restart=always`, three of them pulled in by `Requires=` or `Wants=`.
The budget admits one start. They started one at a time and in order at first and after a power cut. Two killed units also restarted one at a time, across a restart of the agent.
In standby, with the ledger and the agent stopped, both `systemctl restart` and `Restart=` passed the gate. Behind an open gate, `lumend wait` takes 16 ms without an agent
(the mean of 20 calls, on a busy 2-core machine).

## Real Nomad

`benchmarks/nomad/power-cut.sh`, with Nomad 1.11 and three wrapped tasks under a budget of one start: they started one at a time and in order at first, after the agent and two tasks
were killed together, and after a power cut. In standby a task restarted while the ledger and the agent were frozen.
