# The identity of pods and other callers

## Problem

The agent inferred which caller an instance stood for from names, ports and probes. It kept spare and expiring callers, and probed them while an instance failed. The probe came from the plan,
by revision, through a sync that can lag. A model-labelled review gave this design 51 of 428 recorded bugs, and 9 known issues. One needed no fault: [a deleted pod was listed again](bugs/field-12-deleted-host-network-pod.md).

## The trial

Real: the cluster of `benchmarks/kubernetes/life-cycle.sh` on one 32-core machine, with Kubernetes 1.34, containerd 1.6.20 and runc 1.1.5, and cgroup version 1 beside an empty version 2. A loop read the cgroups of one pod
with `hostNetwork` and a second init container every 5 ms. One run for each driver.

| | `cgroupfs` | `systemd` |
| --- | --- | --- |
| The pod's cgroup | `kubepods/besteffort/podUID` | `kubepods.slice/kubepods-besteffort.slice/kubepods-besteffort-podUID.slice`, with `_` for `-` |
| That of `lumend wait` | A child, named after the container, in every hierarchy | The same, as `cri-containerd-ID.scope` |
| Between init containers, and while a killed container restarts | The pause process stays | The same |
| Empty after `kubectl delete` | 0.33 s | 0.34 s |
| Removed after `kubectl delete` | 0.68 s | 1.11 s |

The kubelet needs controllers that this host binds to version 1, so no kubelet ran on version 2. Its `CgroupName.ToSystemd` does not depend on the version, and `tests/regression/gated/120` has that layout in real cgroups of version 2.
The benchmark had set `cgroupsPerQOS: false`, with which no pod has a cgroup. It now has the default. Its pods also see another boot ID than their machine, so it had never exercised the mounts of network namespaces.

CEL has no JSON encoder, and no recursion. A probe has three levels, so 12 lines with `strings.quote` encode it. Named ports, quotes, backslashes and non-ASCII text arrived intact, and `$(NAME)` did with each `$` doubled.

## How the agent finds the cgroup

| option | result |
| --- | --- |
| From the PID of the socket's peer | The first plan. Behind the open gate the call lived for about 10 ms, and leaves only a file, also while no agent runs. |
| The caller reads `/proc/self/cgroup` | Not built. In a cgroup namespace that is `/`. |
| **The policy passes the pod's UID, and the agent looks for its name** | Chosen. It also shows that a pod was deleted while the agent was down. |

## When a caller ends

| option | result |
| --- | --- |
| A pod ends when its cgroup is empty | Rejected. CRI-O can drop the pause process, and then a pod has no process between two containers. An empty cgroup only fails the probe. |
| A unit ends with its cgroup | Rejected. systemd removes the cgroup of an active unit in the state `exited` (`service_set_state`). |
| A unit is its `InvocationID` | Rejected. A unit has one invocation at a time, so its name suffices. Only its latest notice is stored, and the exit of a later invocation must close the grant of an earlier one. |
| A listener of a unit counts only in its cgroup | Only if another instance declares the port. A unit that runs `docker run`, or is probed through a proxy, holds no listener. |
| A failing pod yields to a later one | Rejected. A stuck rollout would take the instance from a pod that failed briefly. The price is that a successor on the same node waits until the terminating pod has gone. |

Callers without a cgroup remain: tasks, scripts, guests, and the pods of the third release's policy. A `COMMAND` is identified by its PID and start time, and an old pod by the mount of its network namespace, as before.
The script that found the bug emulates a pod as `lumen wait && exec server`, in the cgroup of the test. That is also how a start script is written, so the call names its parent, which counts once it holds the listener.
A first version took that parent as proof that the caller exists. In the sync's test it was a supervisor that closed the listener and stayed, and the grant never closed. Its end now ends the caller, and its presence proves nothing.

For the rest, the search is replaced by an order: a failing instance passes to a later caller. That cannot find the survivor of a scale-down, which needs `--exited`. The order alone [gave a live caller's instance to one that had ended](bugs/gated-141-ended-successor.md), so an unidentified successor must first pass the probe.

## Namesakes

The sync guessed which of two controllers had the service, from its memory and from their machines, and the pods of both still waited for one name.

| option | result |
| --- | --- |
| Refuse both, and keep the service as it was | Built first. With its own probe, a namesake's pod would pass as the service, where it had failed the plan's probe before. It remains for a service without `owner_kind`. |
| A validating policy that denies the second controller | Not built. It needs one policy for each kind, so it misses custom controllers. |
| **Store the controller's kind in the plan, and pass it in the call** | Chosen. The sync follows that kind without any memory, and the agent gives other pods no instance. |

## Static pods

Lumen neither starts nor stops a static pod, so its grant never closed, and the leader refused its move. Behind the open gate the grant now closes once the port refuses connections, which leaves the state that a reboot in standby does.
Until then the sync keeps the former placement. If the port has changed, it adds a probe of the former one, and no longer fails.

## Results

Real, on the machine of the trial under other load, one run each: `life-cycle.sh` passed with `CGROUP_DRIVER=systemd`, and with `cgroupfs` and `FORMER_SOURCE` at `b72c9077`.
In the second, the 16 pods of the former policy were ready after each restart of the rolling upgrade, and each started once and in order after a power cut.
