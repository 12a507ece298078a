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

## systemd

| option | result |
| --- | --- |
| `ExecStartPre=` | A drop-in appends, so the unit's own `ExecStartPre=` would run before the grant. |
| A separate unit that the service requires | Each `systemctl start` of an active service would run it again, which looks like a restart. |
| `EXTEND_TIMEOUT_USEC` while waiting | It would keep the unit's timeout, but needs `NotifyAccess=`, which changes what the unit's own children may send. |
| **`ExecCondition=`, with no start timeout** | Chosen, and the only one built. |

A unit that fails for good never calls again, and would keep its `start_watts`. `ExecStopPost=` therefore reports the exit with `--exited`.

## Real Kubernetes

`benchmarks/kubernetes/power-cut.sh`: Kubernetes 1.34.3 and containerd 1.6.20, a control plane and 3 nodes in namespaces of one machine.
The application has 36 workloads in 6 levels and 48 pods. Each program works for 2 s, and then exits if a dependency is missing. Lumen starts the control plane and the
kubelets, and permits 10 starts at once. Without Lumen, each of those programs is restarted every second until it runs. The runs alternate.

**This comparison has no recorded figures yet**, so the goal of serving 2 times sooner is not shown. The same holds for the variant with a node that boots late
(`LATE_SECONDS`), which tests the tolerations. The script times each run from power-on until every workload has a ready pod. It counts a start as early if a
dependency had no ready pod.

In standby, with every ledger node frozen, a new pod's `lumen-wait` began and ended within one second. The power cut kills processes and keeps the page cache. Only
hosts with cgroup version 1 have run the script.

## Real Nomad

`benchmarks/nomad/power-cut.sh`, with Nomad 1.11 and three wrapped tasks under a budget of one start: they started one at a time and in order at first, after the agent and two tasks
were killed together, and after a power cut. In standby a task restarted while the ledger and the agent were frozen.
