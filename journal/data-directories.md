# Writing 40,000 self-contained directories

**Problem.** Each machine must boot from its own disk, so each needs the plan. The full region's plan is 1.32 MB, and 40,000 copies
would be 53 GB.

**Choice.** Files that are equal everywhere are hard links: the plan, the CA certificate and `cluster.json`. The identity and address
are read from the certificate, which makes `cluster.json` equal everywhere and saves a block per machine. At the link limit (65,000
on ext4, which a region of 5 times the size can reach) a new copy is started. Ledger nodes get their own copies, so that damage to
a linked file in a one-host rehearsal cannot also destroy the source of its repair.

One `syncfs` replaces 160,000 `fsync` calls, which at 0.4 ms each would take a minute (computed, not measured). The price is that it
also waits for other processes' dirty data on that file system.

Renaming the whole output directory into place would be a single atomic step, but fails for a mount point and for a directory that
holds other files. So the five entries are renamed one by one, with `operator.yaml` last.

**Measured**, real, with `go test ./internal/datadir -run '^$' -bench . -benchtime 1x -cpuprofile cpu.prof`: 40,000 machines, 2.1M
instances, and a command and a 64-digit token for each service. One run, at low priority on a 2-core machine with a load average of
12 to 50, took 153 s of wall time and wrote 855 MB, or 21 KB a machine.

| part | CPU seconds |
| --- | ---: |
| Launch files: selection, JSON, zstd | 3.1 + 5.6 + 6.0 |
| File system calls | 10.2 |
| Keys and certificates (Ed25519 in this run) | 7.6 |
| All machine directories | 32 |

The guess was that certificates would dominate; launch files do. Encoding each service once and concatenating would remove up to a
fifth. That was left, because the command runs once and is on no boot path.
