# Changes of placement, address and host state that ran the wrong thing

Instances are matched by service, machine and port, so to `apply` a new machine or port was an unrelated instance. It started at once, beside the old process, and with an empty data directory.

## The data directory after a change of port

| option | flaw |
| --- | --- |
| Drop the port from the name | Existing directories must be renamed, and two instances on a machine can swap data when one is removed. |
| Keep the instance's ID | Discovery would give the new port for the old process. |
| The agent renames an orphaned directory at the launch | It cannot tell a port change from an instance that was removed a year ago. An `exec` probe in standby creates the new directory first, and the absolute path changes. |
| **The plan records after which row a directory is named** | Chosen. Only the change knows the pairs. No file is touched, and the names of the first release stay. |

Sharing a directory makes the old process a predecessor, as it is for the only instance of a service on another machine. Both use one hold in the ledger. A rule without a hold, "an only
instance waits for its service's removed ones", would keep the survivor of a scale-down from restarting.

Accepting such a change without `--stop-removed` would take the old instance out of discovery while the new one waits for ever, so it is refused.

## Large removals

Machines and services count by name, and instances and edges net: an ordinary export moves many instances and loses few. A tenth of a region is far more than a night's change. The minimum of 10
spares small regions, for which the limit is half.

## A machine's address

The agent checks the interfaces and does not try a bind, which `ip_nonlocal_bind` lets succeed. While it waits it fetches later plans, since it cannot learn its new address through a registration. A change of the
address reopens the supervisor, so that no part keeps the old one.

## Shutdown

| option | flaw |
| --- | --- |
| Stop the instances with `lumen-agent.service` | Its order covers only the mounts of `local-fs.target`. Ordering it after all mounts would make the boot wait for storage that Lumen starts. |
| A unit that starts at shutdown | systemd runs stop jobs, unmounts included, before start jobs. |
| **A unit that does nothing at boot, ordered after every mount by a `mount.d` drop-in** | Chosen. Nothing waits for its start. |

## Evidence

The Go tests were copied to commit `927113b`, which has the code of the first release.

| test | there |
| --- | --- |
| `TestD2OnlyInstanceNeverRunsOnTwoMachines` | `apply` is accepted. |
| `TestD3InstanceKeepsItsDataWhenItsPortChanges` | The new process never sees the old file. |
| `TestD5AgentActsOnlyWithItsAddress` | The machine stays in answers without its address. |
| `TestD7TruncatedExportNeedsFlag` | `apply` is accepted. |
| `deploy/test/power-off-machine.sh`, with systemd 252 under QEMU | With the first release's package, the file is under the mount point. Now it is on the instance's file system. |
