# The systemd units

**Problem.** systemd's defaults make Lumen depend on what it must start, and end the instances with their agent.

| question | choice | rejected |
| --- | --- | --- |
| How instances outlive the agent | `KillMode=process` | A scope for each instance needs a call to systemd on every launch, and ties the agent to it. The price is one cgroup for all instances, and no sandbox for the agent, since they would inherit it. |
| How it starts first | `Type=exec` and `Before=basic.target` | `Type=notify` would hold the whole boot, and SSH with it, whenever Lumen cannot become ready. |
| The ledger node's user | Root without capabilities | `User=` looks up groups, possibly in a directory service that is down. |
| The gate | A `oneshot` unit without a timeout, and a drop-in | `ExecStartPre=` would need the scheduler's own start timeout removed. |
| Upgrades | The package restarts nothing | Unattended upgrades could restart a majority of the ledger nodes at once. |

## What was run

Plain network namespaces have no `systemctl`, so the guide could not have been followed word for word. `deploy/test/follow-guide.sh` boots systemd and SSH in
containers instead. It ended in an ordered cold start, and in an upgrade after which every instance had its PID and start time. Its two packages are built from one
commit, so it tests the procedure, not compatibility between releases. A container's reset drops no page cache.

`deploy/test/boot-machine.sh` covers that with Debian 12's kernel under QEMU's software emulation, and took about 3 minutes a boot on a loaded 2-core machine. Its
first run failed: a service with `user: nobody` could not enter the agent's directory of mode 0700. It passes since the agent grants search permission.
The second boot sets the hardware clock to 1970, but systemd advances it to its own build date, so only `TestCase10` reaches 1970.
