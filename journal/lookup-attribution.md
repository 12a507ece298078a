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

A second wrong guess was that a ready instance asks for itself. A DNS cache that the manifest declares would then have hidden every client. A ready process or a cgroup with a socket on port 53 is now a forwarder.

## Cost

Real: `go test ./internal/agent/supervisor -run NONE -bench SocketOwner -benchtime 100x -count 3`, on a 32-core AMD EPYC host with a load average of 190. The machine has 52 instances of 11 processes and 100 sockets each,
and 2,000 other processes with 10,000 sockets. The order among the starts was random; the newest now comes first.

| CPU time of one search, in ms | UDP | TCP |
| --- | --- | --- |
| The only start asks | 1.3 to 1.5 | 1.4 to 1.6 |
| One of 8 starts asks | 5.1 to 6.1 | 5.9 to 6.3 |
| The only start asks, through a redirection | 3.2 to 5.7 | 7.1 to 8.1 |
| No instance has the socket, so all 572 processes are read | 69 to 70 | 68 to 75 |

Over 85% is in system calls, mostly on `/proc`, about 0.12 ms for each process of an instance. A TCP connection is searched once. A forwarder in a cgroup of its own needs no process at all; in the agent's cgroup it costs the last row,
which the budget permits every 7 s for one service.

A lookup of a ready service has one more comparison: `BenchmarkLookup` takes 44,883 instructions instead of 44,749 (callgrind), and the round trips over HTTP and DNS allocate as often as before.
A declared lookup of an unready service is free only if every start on the machine declares it, because nothing tells the clients apart before the search.

## Real programs

Real: `tests/regression/field/40-undeclared-dependency-through-dns.py`, three runs, on that host with a load average of about 100. `redis-cli` resolves an undeclared Redis through glibc. With a failover the leader is killed before
Redis is launched; the cycle's `start_estimate` is then 15 s instead of 1 s.

| seconds from the first launch until all are ready | port 53 redirected | behind Unbound | `b72c9077`, redirected, one run |
| --- | --- | --- | --- |
| A cycle with a declared soft edge (a bystander takes 10 s) | 10, 10, 10 | 10, 10, 10 | 1 of 4 instances ready after 180 s |
| The same with a failover | 18, 18, 18 | 16, 17, 17 | |
| The client exits and has 2 attempts (Redis waits for 30 s) | 31, 31, 31 | 31, 31, 32 | 3 of 5 ready after 180 s |
| The same with a failover | 31, 31, 31 | 31, 32, 32 | |

Each run stored only the true edge. Behind Unbound the first runs also stored [one of the bystander](bugs/field-40-bystander-behind-a-forwarder.md). There, without a failover, the cycle's two clients are each launched twice.

Under systemd 252 in QEMU, one run with a gated unit that asked over HTTP, an external one that asked over DNS, and a gated bystander stored the two true edges. No real pod was tried.
Agents, relays and ledger nodes of `b72c9077` beside new ones reached a ready region in 4 mixtures, without an error or a suspension.
