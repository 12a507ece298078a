# Adopting external instances

An `external` instance belongs to another supervisor, so a scan of `/proc` does not find it. An agent that had lost its directory left a
ready one unprobed, and so in discovery for good. It also launched a starting one again under the same grant.

| option | result |
| --- | --- |
| Close the grant at the registration, as for a daemon | Releases the power of a running service (P2), and starts it twice (P3). |
| Launch again | Safe only if every `command` is idempotent. |
| Always probe, never launch | Safe. But the ledger grants to a dead agent until it suspends the machine, so an ordinary restart would leave instances starting for good. |
| Return the grant if the state files prove that it was not launched, and else probe | Chosen. |

The proof is an intact record of an earlier generation. For the first grant of a boot, the agent writes a record of generation 0 before
its first heartbeat, and so before any grant.

No format changes. Until a registration's first report, its assignment also lists the ready external grants. The agent takes each
unknown external grant in its first assignment as inherited. A new grant that is mistaken for one costs time only.

Without the files, a slow start and a grant that was never launched look the same. The agent waits for `start_timeout` or
`start_estimate` and then stops the instance. This is the only stop of a start without a `start_timeout`.
