# Key type, key exchange and time in TLS

**Problem.** 40,000 agents connect at about the same time, with wall clocks that may be at 1970 or years ahead.

## Handshake cost

CPU microseconds for both ends of one mutual TLS 1.3 handshake over loopback, TCP setup included. Real, on a 2-core machine at a
load average of about 12: 15 alternating runs of `go test ./internal/pki -run '^$' -bench . -benchtime 100x`.

| keys | key exchange | minimum | median | maximum |
| --- | --- | ---: | ---: | ---: |
| Ed25519 | P-256 | 1,100 | 1,421 | 1,951 |
| Ed25519 | X25519 | 1,189 | 1,390 | 1,649 |
| Ed25519 | X25519MLKEM768 | 1,490 | 1,651 | 2,100 |
| **ECDSA P-256** | **P-256** | 1,150 | 1,366 | 1,900 |
| ECDSA P-256 | X25519 | 1,164 | 1,499 | 2,019 |
| ECDSA P-256 | X25519MLKEM768 | 1,550 | 1,877 | 2,220 |

The guess was that Ed25519 would be clearly cheaper, and the first version used it. The four classical rows differ by less than
the noise. Only Go's default hybrid key exchange stands out, at 19% and 37% above the best median of its key type.

**Choice:** P-256 for both, since it costs no more and has the wider support among operators' clients. Leaving out the hybrid gives
up protection of recorded traffic against a future quantum computer. Session resumption was not tried: after a power cut no process
has a ticket.

## Time

A fixed `tls.Config.Time` takes the clock out of Lumen's own checks. A validity of 1960 to 9999 does the same for outside
clients. Both are used. A certificate that can expire is an outage waiting for the worst night, so withdrawal is by revocation alone.

Every server certificate has the same DNS name, which is never resolved. That keeps the standard chain verification on, without
`InsecureSkipVerify`; `VerifyConnection` then compares role and ID.
