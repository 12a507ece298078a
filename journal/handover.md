# Who owns a machine after a handover

In standby the ledger must tell one reboot from the first machine back after an outage, before that machine's gate opens. An open gate cannot be
closed: the normal scheduler is already starting everything.

| option | flaw |
| --- | --- |
| Open at once in standby, and arm on a count of silent machines | A machine that boots within `machine_timeout` of the cut finds the others still confirmed. |
| Count reboots in a time window | The ledger has no trusted clock across a cut, and any window is wrong for some rolling reboot. |
| **Open once every confirmed machine has been heard since the reboot** | Chosen. It is the watermark that grants already use. It delays each ordinary boot by about a heartbeat. |

"Newly rebooted" then simply means that the gate is still closed. The first option is the mutation `gate_before_watermark`; the second was not built.

Two false alarms needed rules of their own:

- A ledger that restarts suspends every machine. If a ledger node shares a host with an agent, one reboot looks like a total outage. So the leader
  proposes the arming only once its term is a `machine_timeout` old. That seemed to cost a real recovery nothing, but [it cost 4 s](gated-starts.md#real-kubernetes), so reboots alone now arm at once.
- In a region of two machines, one reboot is half.

**Evidence of the gate.** The ledger knows that it has not opened a gate, but not that the machine has one. A machine without the unit would get
a second copy of every instance. So a rebooted machine is granted only after its agent reports a waiting `lumen gate`.

The gate and the agent talk through two symbolic links that hold the boot ID. An HTTP route on the discovery port would let any local user claim to be the
gate, and a socket would need the agent to be running when the scheduler restarts.

**Processes that Lumen started** stay under its probes after the handover, and are not restarted. Detaching them would need a second kind of adoption, and
would lose the only probes that `notify` and `running` services have.
