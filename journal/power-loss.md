# Real power loss

## The question

A drill's `power_cut` is SIGKILL, so the page cache keeps unsynced writes, and a missing sync would pass. Does every acknowledged record
survive when all ledger nodes lose their unsynced writes at the same instant, under load?

One virtual machine whose data disk drops unsynced writes answers it: the five nodes share the disk, so they fail at once. Separate hosts
would add nothing. The drill's history goes to a disk that keeps its writes. `benchmarks/region/powerloss` then restarts the nodes without
agents, which could repeat their reports, and compares the digest of each entry up to the last acknowledged one.

## Result

One run on a 32-core virtual machine: `lumen generate --scale 0.1 --hard-cycles 0` with every boot at 0 s, and `lumen drill --speed 100
--services inline --agents-per-process 250 --empty-ledger --dir D --history H`. The loss came with over 87,000 of 210,000 instances ready.

| disks | acknowledged up to index | entries lost |
| --- | ---: | ---: |
| After the loss, which emptied the nodes' unsynced text logs | 511 | 0 |
| New ones, to show that the check can fail | 511 | 508 |

The history lacks up to 64 KiB of its last events, so the last few acknowledgements are unchecked. The run ended before a snapshot
was due, and the disk tears no 4 KiB block.
