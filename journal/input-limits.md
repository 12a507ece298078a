# Bounding the cost of bad input

## Problem

Every reader had a limit of size, but nobody had measured what a refusal costs. We ran 37 oversized or deeply nested inputs under 5 GiB of address space and
12 s of CPU time, and then flooded a node and an agent. All figures are single runs on a loaded 2-core machine.

| input | before | change | after |
| --- | --- | --- | --- |
| 92 MB of nested JSON lists | Out of memory | Count brackets and dashes too, before the tree is built | 0.2 s, 118 MiB |
| `/dev/zero` as a manifest or `operator.yaml` | Out of memory | Look at the first block; a limit of 64 KiB | Under 0.1 s |
| A CSV row of 100M commas | Out of memory | 1 MiB a row | 0.4 s, 270 MiB |
| 40 Compose variables that each repeat the last | Out of memory | Watch the heap and CPU time while compose-go runs | 1.0 s, 723 MiB |
| 200 Compose ranges of 65,535 ports | Over 11 s | The same | 3.6 s, 562 MiB |
| 900 services that all depend on each other | Over 11 s | Decide the candidate arcs by vertex first | 3.7 s, and accepted |
| A plan, then commands, that each decompress to 4 GiB | The leader grew to 4.5 GB | Allocate only the size in the frame's header | Under 0.1 s, 43 MiB |
| 2,300 idle connections to the API | No limit | 2,048 at most | 252 closed at once |

A limit for each feature of Compose was the alternative to the watch. Three features were costly in the first ten tries, so such a list would stay incomplete.
The watch cannot stop the library, which is acceptable only because the command then exits.

The API's limits are per user and class. One limit for the node would let a script lock the operator out of `lumen pause`.

## Fuzzing found less than a sweep

With coverage counters for the whole program, the fuzzer ran 50 to 500 inputs a second, and 25 s for each of the 19 targets of `formattest` found nothing. Seeds that set each field of a valid
message to each boundary value found four faults in those same targets within seconds: three panics, and an endless loop for a time near the largest duration. The smaller
packages ran faster, and there the fuzzer found a hang on an inconsistent timeline, and a malformed `Host` that only the HTTP fast path accepts.

## Another version is not damage

An agent replaced any file that it could not decode, and a node moved such a store aside. After a downgrade, that would have dropped the revocations, or emptied every log at once.
Version 0 remains damage, because an emptied file decodes to it. The cost: a flipped bit in the version of a file without a checksum now stops its agent.

## A limit that the memory cannot hold

A manifest of 42 MB with 21 million inline instances is within the limit of 32 million values. It took 5.7 GiB, so under `ulimit -v 5000000` it crashed before the limit of instances was checked.
The YAML library offers only a whole tree. A lower fixed limit would refuse documents that work on large hosts, and still crash on small ones. The reader now estimates the cost first, and compares it
with the memory available. `lumen check` peaked at 313 to 322 bytes for each item of a list (flow, block or JSON), and 485 for each entry of a mapping (real, 4 million of each, single runs). Under that cap,
10.8 million instances pass, and 21 million are refused in 0.1 s. A flow mapping of keys without values, which no format has, takes 453 bytes an entry and is underestimated.
