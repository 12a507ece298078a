# Real power loss

## The question

A drill's `power_cut` is SIGKILL, so the page cache keeps unsynced writes, and a missing sync would pass. Does every acknowledged record
survive when all ledger nodes lose their unsynced writes at the same instant, under load?

One virtual machine whose data disk drops unsynced writes answers it: the five nodes share the disk, so they fail at once. Separate hosts
would add nothing. The drill's history goes to a disk that keeps its writes. `benchmarks/region/powerloss` then restarts the nodes without
agents, which could repeat their reports, and compares the digest of each entry up to the last acknowledged one.
