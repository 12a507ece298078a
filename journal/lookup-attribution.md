# Finding the instance that made a lookup

**Problem.** An instance with an undeclared dependency asks its own agent for the missing service. Discovery has no authentication, and DNS has no field for a name, so only the client's socket can say who asked.

**Invariants.** An answer waits at most 50 ms. Searches take at most 5% of a core. A machine reports at most 128 lookups, each until its instance is ready.

## From a socket to an instance

| option | outcome |
| --- | --- |
| A token in `LUMEN_DISCOVERY_URL` | Not built. It covers no DNS client, unit or pod. |
| `/proc/net/*`, then the descriptors of every process | Not built. Its cost grows with the host, not with the starts. |
| An eBPF hook on `connect` and `sendmsg` | Not built. It needs a compiler or stored bytecode, and a privilege that containers lack. |
| One `sock_diag` lookup by both ends, then the socket's cgroup, then the process trees of the starting instances first | Chosen. |

A resolver closes its socket when it has the answer, so a failed answer waits for the search. A redirection of port 53 changes the far end, so after a miss the agent asks for all sockets with the client's port.

## State, not events

The table is part of every heartbeat, outside the ledger's report: a lookup causes no entry, and a new leader has everything after one heartbeat. A lookup outlives its grant, because a program that exits at once may never be seen
starting. A relay of `b72c9077` drops the field, which only removes evidence.

## Wrong guess: every unknown client is a forwarder

The first version suspected each starting instance of every lookup without an owner. In a drill with one true lookup, the checker's own HTTP clients then produced 9 false ones on one machine. Any monitor would.
Now that holds only for DNS. An unknown HTTP client counts only for the starts whose processes the agent cannot find. The same drill reports exactly the scenario's lookups, with `fake` and with `inline` services.
