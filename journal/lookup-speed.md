# The speed of one agent's lookups

The target is twice CoreDNS's rate over DNS and ten times Consul's over HTTP, on the same cores. On `dns.Server` and `net/http`
the agent was about as fast as CoreDNS, which uses the same library, and four times as fast as Consul.

## Roofline

Selecting the instances takes about 1 µs. The rest is the transport. A lookup needs one receive, one send and one read of
`CLOCK_BOOTTIME`, which Go makes as a system call. Batches share the entry into the kernel, but not the loopback delivery of each reply.
`dns.Server` adds a goroutine and a compression map to each query; `net/http` adds a goroutine, a background read and header maps.

## Changes

| commit | change |
| --- | --- |
| `5fc237f` | None: the start. |
| `14e2300` | DNS replies are appended to a buffer, without `dns.Msg`. Queries are still parsed by the library. |
| `9af172b` | `recvmmsg` and `sendmmsg` on a few goroutines. A packet that is invalid or must wait goes on to `dns.Server`. |
| `b0d06b9` | fasthttp replaces `net/http`. |

## First measurement: clients that sleep

Real, on a 32-core AMD EPYC virtual machine: `benchmarks/lookups/compare.sh` as of `e8f2683`, the server on 2 cores, 64 clients
in Go's network poller. The range of three alternating runs of 1.5 s.

| server | lookups/s | CPU µs each | p99 at half, ms |
| --- | --- | --- | --- |
| DNS, start | 57,900 to 59,500 | 27 to 28 | 2.8 to 4.1 |
| DNS, direct replies | 60,500 to 61,900 | 24 to 25 | 2.7 to 2.9 |
| DNS, batches too | 71,200 to 72,600 | 19 | 1.0 to 5.6 |
| DNS, with the [smaller heap](agent-memory.md) | 63,300 to 72,100 | 19 to 21 | 3.2 to 3.7 |
| CoreDNS `hosts` | 55,400 to 57,500 | 31 to 32 | 2.2 to 6.9 |
| CoreDNS `file` | 44,500 to 50,600 | 37 to 44 | 7.8 to 16 |
| CoreDNS `file` and `cache` | 52,100 to 57,300 | 31 to 34 | 4.3 to 8.0 |
| HTTP, start | 43,600 to 45,600 | 38 to 42 | 12 to 21 |
| HTTP, fasthttp | 51,800 to 56,700 | 21 to 24 | 0.8 to 1.3 |
| HTTP, with the smaller heap | 51,700 to 55,400 | 22 to 25 | 1.4 to 4.9 |
| Consul | 10,300 to 12,600 | 156 to 193 | 13 to 39 |

The faster versions used only 1.2 to 1.4 of their 2 cores, so the generator was the limit. Each reply also had to wake a client.

## The generator was wrong three times

| generator | what it hid |
| --- | --- |
| 28 spinning cores, one lookup in flight each | Batches stayed small, and the agent used 1.3 of its 2 cores: 1.4 times CoreDNS, 6 times Consul. |
| 10 cores with 12 sockets each | It saturated the agent, but paused for 1 to 2% of the time, which alone decides a p99. |
| Pinned cores, replies stored in touched memory and checked afterwards | Pauses are 0.0% in most runs, and the script prints them. |

## Second round

With the agent saturated, `perf` put 62% of both protocols in the kernel: 6.7 µs for DNS and 13 µs for HTTP, mostly the loopback delivery of the reply.
On 2 cores that is a roofline of 300,000 and 150,000 lookups/s, and ten times Consul is 100,000 to 145,000. So HTTP needed less kernel time too.
12% of its time was the copy of the response, with a buffer for each connection; with one buffer it was 1.3%.

Same machine type, runs of 2 s. Rows come from different virtual machines and generators, and differences below 15% are noise.

| commit | change | DNS, thousands/s | HTTP, thousands/s | p99 at half, ms: DNS; HTTP |
| --- | --- | --- | --- | --- |
| `19fd8c9` | None | 97 to 120 | 79 to 90 | 2.9 to 4.5; 6.7 to 21 |
| `85f67e8` | Raw `recvmmsg` on one descriptor, with workers started by the backlog | 145 to 173 | 89 to 105 | 3.4 to 8.8; 13 to 28 |
| `0cfeb25` | Busy connections go to an epoll loop; plain queries skip most of `Msg.Unpack` | 192 to 232 | 123 to 149 | 1.8 to 6.3; 4.6 to 10 |
| `fe0dd3f` | No allocation | 199 to 258 | 131 to 180 | 2.6 to 26; 4.5 to 14 |
| `41d836e` | The loop waits in the kernel, not in Go's poller | 216 to 274 | 133 to 178 | 2.9 to 16; 2.3 to 23 |
| `6d160dd` | Busy connections stay in the loop, instead of returning each second. Kept. | 215 to 224 | 151 to 162 | 4.5 to 11; 7.8 to 17, and 891 with a stalled generator |
| `67401e8` | Workers poll without sleeping above 20,000 lookups/s. Removed. | 236 to 244 | 148 to 160 | 4.2 to 18; 5.9 to 16 |

From `0cfeb25` the kernel has 73 to 77% of the time. io_uring was not built: it would save the entries into the kernel, under 4%. Reno instead of BBR changed nothing measurable.

The last four changes each tested a guess about the p99: collections, a wake-up that Go's poller misses, the return to fasthttp, and sleeping virtual CPUs.
None moved it. Polling lowered the median from 0.1 to 0.03 ms, which is not worth whole cores.

## The p99: two threads on one core

CoreDNS had the same p99, so the next guess was the host or the generator. **That was wrong too.** A UDP echo server on two blocking threads has a p99 of 0.16 to 0.19 ms
with the same generator and cores. Other cores for the agent changed nothing, and its slow lookups came in nearly every 100 ms.

Samples of `/proc/PID/task/*/stat`, every 2 ms at half load, showed two runnable threads of the agent on one core, and none on the other, in 15 to 65% of the samples.
Half the load of two cores is all that one can serve, so the queue grows until the kernel's balancer moves a thread. The agent woke its own threads all the time:
for each backlog of UDP packets, for Go's network poller, which still watched the sockets of the epoll loops, and to take over the processor of a thread in `epoll_wait`.
The kernel probably places such a thread beside its waker because it does not count a halted virtual CPU as available; that was not checked.

The range of three runs of 2 s, for both protocols. The host was overloaded in most, so the p99 is given only where the generator stalled for at most 0.5% of the time.

| | samples with an idle core and a queue | p99, ms: DNS | HTTP |
| --- | ---: | ---: | ---: |
| No change | 15 to 65% | 14, 26 | 6.4 |
| `GOGC=off` alone | 8 to 27% | 1.3 | 7.3, 13, 37 |
| Two spare processors (`GOMAXPROCS=4`) alone; it lowers the highest rate | 6 to 13% | | 1.0 |
| Alone: busy sockets leave Go's poller, and UDP workers block in `recvmmsg` | 15 to 40% | 3.1, 9.4 | 5.6 |
| Both | 6 to 14% | 1.2, 5.3 | 0.9, 3.3, 9.4 |
| Both, and each worker on its own core | 0 to 1% | 0.22, 0.84 | 4.9 |

`c183a93` has the last row. A worker gets a share of the allowed cores, not one core, so that on a large machine it can still avoid a busy one, and only while its sockets are busy.
On a quiet host, in three alternating runs of 3 s, the p99 fell from 11 to 218 ms to 0.23 to 0.26 for DNS, and from 19 to 28 ms to 1.0 to 1.5 for HTTP.
The slowest HTTP lookups are now in the first 100 ms of a run, when 120 connections open at once: about 20 ms, which can still decide the p99 of a run of 2 s.

## A first lookup spun

A profile of the warm-up showed the agent's main loop at the top. Following a service counted as an update, which woke the waiting lookup, which asked
again: a busy loop until the relay replied, at every first lookup of every agent. `Store.Follow` wakes nobody.

## Idle servers

A drill runs 40,000 of them on one host. Each kept 180 KB and 13 goroutines, with a duplicate socket and buffers for each worker. With buffers from a pool,
taken only while packets are queued, each keeps 24 KB and 4.

## What fasthttp lacks

- It does not notice a client that leaves during a long poll. `httpConnection` reads ahead, only while a lookup waits.
- It answers HTTP/1.0 with an HTTP/1.1 status line. The package's tests passed, and a drill stalled, because its fake services compare
  that line. The handler now repeats the request's version.
- It answers the read timeout of a connection that has sent nothing. Go's client opens spare connections, and logged each 503 as unsolicited.

## The fast paths were removed

Three faults came from how connections were served, and each fix would have been needed in both HTTP servers. A storm needs 73 lookups/s from an agent, so the epoll loops, the hand-written
DNS codec, the raw system calls and the pinning are gone. Commit `c7effc4` holds them.

| test, on real sockets | at `927113b` | fix |
| --- | --- | --- |
| `TestA11AnswerDoesNotWaitForTheNextPipelinedRequest` | No answer in 9 s: fasthttp does not flush while it has buffered input. | `ReduceMemoryUsage`, which flushes each response |
| `TestA12LargeAnswersForStalledClientsUseBoundedMemory` | 4.3 MB for each client | A large answer is encoded as it is read, from a copy of the service's bitmap. |
| `TestA12IdleConnectionsDoNotKeepOthersOut`, and the same for DNS | A new connection at the limit timed out. | It closes the connection that has waited longest for its client. |

Streaming alone would let 1,500 answers share the cores, and all arrive stale. A fixed number of slots would let clients that do not read block the others. So two streams are active, the
others queue before their lookup, and a stream stops counting once its client has read nothing for 10 ms. With 1,500 clients that each read all 50,000 instances, in one process with the server
and `GOMAXPROCS=4`, the peak RSS fell from 9.2 GiB to 108 MiB, and the slowest other lookup took 1.6 ms. The last answer arrived after 14.7 s instead of 11.2 s (real, one run each).

Real, with `benchmarks/lookups/compare.sh` on one 32-core AMD EPYC virtual machine; the range of two or three runs of 1 or 2 s. CoreDNS answered 68,000 to 83,000 lookups/s, and Consul 9,400 to 12,900.

| | DNS, thousands/s | HTTP, thousands/s | p99 at half, ms: DNS; HTTP |
| --- | --- | --- | --- |
| `c7effc4` | 241 to 293 | 156 to 199 | 1.0 to 5.0; 0.6 to 5.0 |
| `dns.Server` alone | 39 to 49 | | 7.6 to 14 |
| Batches of `x/net`, with `dns.Msg`; fasthttp alone | 43 to 60 | 88 to 101 | 5.2 to 12; 4.5 to 8.4 |
| Also reused records, and no spare processors | 64 to 74 | | 3.8 to 4.3 |
| Also a descriptor for each of two workers. Kept. | 98 to 123 | 98 to 103 | 5.3 to 8.5; 11 to 27 |
| The same with `GOGC=100` and batches of 16. Not kept: it would double the heap. | 107 to 127 | | 5.2 to 5.6 |

HTTP is 9 times Consul. DNS is 1.3 times CoreDNS, and misses the target of 2: the libraries allocate about 500 bytes for each query, and an agent collects at 10% growth.
The first guess, that allocations were the only limit, was wrong: the agent used 1.2 of its 2 cores until each worker had its own descriptor. Neither protocol meets the former p99 of 2 ms at half its highest rate.
An idle server keeps 62 KB and 6 goroutines, where it kept 24 KB and 4.
