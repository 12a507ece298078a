# Full links, and distributing the ready set

**The questions for many machines.** One host has no link per ledger node, and the agents of the full storm need more than 32 cores. What does the leader itself send,
does the storm at 5 times the region pass with a leader kill, and what caused the elections at that size? The smallest cluster has five hosts for the nodes and ten for the machines.

**Problem.** In the first release the leader sent every change of the ready set to every relay, on the connections that carried the heartbeats.
A heartbeat counted only if its machine's view was recent, so [a full link suspended healthy machines](overload.md).
