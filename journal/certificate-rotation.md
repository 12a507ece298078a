# Revoking and rotating certificates

**Problem.** Certificates never expire, since no clock can be trusted, so a leaked key was valid until a new `lumen init`. Revocation must
work without the offline CA key, and from a host's first instant after a power cut.

## What a revocation names

| option | result |
| --- | --- |
| A serial number | The first implementation, replaced in `4ba3a95`. The serial of a stolen disk is on that disk; the ledger would have to list all 40,000 at `init`. |
| An identity, for good | Used for removed ledger nodes. A machine or a person must be able to return. |
| **An identity and a ledger index** | Each issue is a ledger record, and its index is the high part of the serial number. A revocation covers all below an index, so there is one per identity, and copies merge by maximum. |

The price is that issuing needs a leader. `--offline` issues with index 0, which works for any name that was never revoked.

A first version made the removal of a machine a permanent revocation. One truncated `machines.csv` would then have locked out half a region with
no rollback. A removal is now a predicate over the active plan.

## How it reaches agents

The feed would deliver within a second, but through relays, and a relay could then forge a CA or withhold its own revocation. The leader
therefore calls each agent, as it does for the membership. At 500 calls a second a full region takes 80 s by arithmetic; the roughly 1,000 relay candidates,
which admit other agents, come first. The leader remembers acknowledgements only in memory, so once anything has been revoked, each failover
and each cold start costs it one more handshake per machine. That cost has not been measured at full size.

## Rotating the CA

Cross-signing would let a machine that was dark throughout trust the new CA, but its own certificate would still be refused. Two overlapping roots need no intermediates.
Three details mattered:

- Running processes are marked with the cluster's fingerprint, which was the CA's hash. A new CA would have made agents miss their instances and start
  duplicates. A successor now carries the first fingerprint in its subject.
- Two renames cannot replace `key.pem` and `certificate.pem` atomically, and a mismatch is a machine that cannot boot. The new `key.pem` holds both.
- The first `finish` gave a new key to every host that answered, a revoked one too. It now applies the ledger's revocations.

Real, one run on a 2-core machine at a load average of 16, in a drill of 300 agents with relays: `begin` took 2.2 s and `finish` 5.7 s, with no
suspension and no election. Reading the key pair and roots at each handshake costs nothing measurable: in five alternating runs of
`go test ./internal/pki -bench Handshake/ECDSA/CurveP256`, 1,225 to 1,561 CPU µs before and 1,177 to 1,499 after.
