# Frames or gRPC

**Problem.** The streams of agents and relays use their own framing on TLS. It replaced gRPC during [the storm of dials](full-size-drill.md), together with other changes, so its own gain was unknown.

`GOMAXPROCS=2 go test ./internal/network/transport -run '^$' -bench Streams -benchtime 100x` holds 1,000 connections, and exchanges one small message on each per round.
Both ends are counted, and gRPC has the production settings. Real, on a busy 32-core machine; three alternating runs.

| | CPU µs per exchange | KiB per connection |
| --- | --- | --- |
| Frames | 39 to 40 | 23 to 24 |
| A gRPC stream | 77 to 85 | 99 to 101 |

**The frames stay.** Half of the difference in memory is about 5 MiB on a relay of 128 agents, which has 8 MiB to spare, and 300 MiB on a ledger node with 8,192 direct agents.
They also let a late event loop replace a request without decoding it, and let the sender change a connection's priority. They cost about 180 lines.
Raft and file transfers stay on gRPC: they have few connections, and use its flow control and reconnection.
