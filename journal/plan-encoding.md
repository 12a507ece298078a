# The plan's encoding

## Problem

Every agent decodes the plan at boot, and a plan change sends it to 40,000 machines. The generated full region is
59.7 MB as a manifest with its CSV files.

## Options

Real sizes for the generated full region, 2.1M instances:

| Format | Bytes |
| --- | ---: |
| Protobuf columns, with service and index as runs | 14,626,664 |
| With machine and port as differences | 10,258,482 |
| Without differences, zstd | 2,310,394 |
| **With differences, zstd** | **1,338,991** |

Differences gain most when a service's rows are sorted by machine. For rows in random order, a machine ID needs about
15 bits, which would be 4 MB; that case was not measured. One message per instance was not tried, since it needs 2.1M
allocations.

## Decision

Columns with differences and zstd. Decoding takes 0.21 to 0.23 s of CPU, 19,505 allocations and 105 MB, temporary
buffers included (3 runs on a heavily loaded 2-core machine;
`go test ./internal/plan -run '^$' -bench FullRegion` repeats it). Services stay one message each, for readability;
they are 18,000 of those allocations.

- The file stores decisions (admissions and broken edges), so a later build with another heuristic reads the same plan.
- It stores no index. `Compile` and `Decode` derive them with the same code, which also finds contradictions.
- Runs allow a service's instance IDs to be noncontiguous, which append-only plan changes need.
- The digest is taken over the stored bytes, because neither protobuf nor zstd output is stable across builds.
