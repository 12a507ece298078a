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

## What fasthttp lacks

- It does not notice a client that leaves during a long poll. `httpConnection` reads ahead, only while a lookup waits.
- It answers HTTP/1.0 with an HTTP/1.1 status line. The package's tests passed, and a drill stalled, because its fake services compare
  that line. The handler now repeats the request's version.
