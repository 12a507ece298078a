# Reading manifests and scenarios

**Problem.** An operator must see every error of a manifest in one run, each with its file and line, and `lumen check` has 5 s
for 2.1M instances. Decoding into structs gives neither the line of each dependency edge, which cycle reports need, nor the token
text, which watts (1.005) and arguments (0755) need.

**Decision.** One validator walks a tree of YAML nodes. JSON is tokenized by `jsontext` into the same tree, and a CSV row has the
same `input.Record` type as a mapping, so an inline machine and a row of `machines.csv` go through one function.

## JSON needs its own parser

Real measurements: CPU seconds on a 2-core machine under heavy other load, three alternating runs of
`go test -run '^$' -bench Load/inline-json -benchtime 1x ./internal/manifest`, with 2.1M placements inline.

| option | CPU seconds | allocated | valid JSON |
| --- | --- | --- | --- |
| The YAML parser for both formats | 13.5, 9.0, 5.3 | 4.9 GB | Rejects the escape `\/` |
| `jsontext` into YAML nodes (chosen) | 1.8, 1.7, 2.0 | 0.7 GB | Accepted |

The same data as block YAML takes 3.1 to 4.1 s and 0.8 GB, so the YAML parser is far worse on one large flow mapping. The
validator is the same for both formats, so the remaining gap is the library's, and it exports no event API to stream through.
Large regions should use `instances_file`.

## Where the time goes

With `instances_file`, a load took 1.1 CPU seconds when the machine was nearly idle and up to 2.6 at a load average of 12. In a
profile under load, name lookups are 45% of `Load` (random placement over a map of 40,000 machines), the YAML parser 18% and
`encoding/csv` 15%. A custom CSV splitter could therefore gain at most 15%, and was not written.

## Millions of errors

A nearest-name search over 40,000 machines for each of 2.1M bad rows would be 84 billion edit distances. Suggestions are computed
only for listed errors, so 4.2M errors take 2.2 to 2.9 CPU seconds. The cap is per file, and per unknown name within a table:
one global cap would let the rows of a single missing service hide every other error.

## Rules that changed

| first rule | what went wrong | rule now |
| --- | --- | --- |
| Any unknown CSV column is an error. | It rejected an ordinary export with a `remarks` column. Ignoring all would let `max_start` drop a limit silently. | Extra columns are ignored only when every known column is present. |
| A line above the header with enough cells is misplaced data. | It rejected the title `Machines, by name`. | Such a line is data only if its leading cells contain no spaces. |
| `1.200` is always 1.2. | A spreadsheet that writes semicolons means 1200, and idle power would be understated 1,000 times. | It is an error between semicolons. Seconds were exempt at first, because three decimals are usual there, and a boot of `1.200` s was then read as 1.2 s. |
| Library syntax errors are passed through. | They quote the undefined anchor in `*password` and an invalid JSON escape, and do not name a tab or a no-break space. | The first two are replaced, and the whitespace is named. |

A service that declares only `run_watts: 12` gets `start_watts: 12`. Rejecting it would blame a default that the operator never
wrote, and keeping 1 would undercharge the start.

## Fence options in a CSV cell

174 rewritten copies of a pod list, a unit, a base file and a `machines.csv` with the new fields showed one silent misreading. A no-break space between two fence options
made the second a part of the first's value. Reading that code showed another: a quoted value with a backslash, as in `"corp\user"`, kept its quotes. The first now separates, and the second is an error.
