# Recording a real recovery

A real cluster kept no record of a recovery. Only drills and simulations gave nodes and agents a history recorder, the Raft log is
compacted, and entries had no time. A report had to work with default settings, after any failover, within a fixed size.

## What to record

Only the last option was built; the others were rejected on paper.

| option | why not |
| --- | --- |
| Agents write histories | It would show launches and P5, but needs 40,000 files with unrelated clocks, and lacks the machines that failed. |
| Each node dates entries as it applies them | A replay or a catch-up dates minutes of entries at one instant, and a merge must guess which node was live. |
| Archive the raw entries | A reader needs the same build of the state machine, and plan changes put `command` and `env` into entries and snapshots. |
| **The leader dates each entry; every node records its changes** | All nodes hold the same data for an index, so a merge takes each index from any of them. |

The price is that the record is the ledger's own view. The verdict therefore says, for each promise, what it can show.
Waits for soft edges are left unchecked: their timers and waivers can precede the record, and a false alarm would cost more than the check gains.

A full region takes 24 MiB. Recording adds 3.2 to 3.8 s to the 5 s in which a node applies the 453,000 entries of a recovery
(docs/report.md has the command). Each flush is a whole zstd frame, because a stream has its only checksum at its end, which a power cut removes.

## What went wrong

- The measures take "startable" from a scenario. With one derived from the record, a region whose machines had not booted had nothing startable, and was
  "serving" at 0 s. The time is now withheld while over 1% of the admitted services have not been ready.
- The tight bounds took 1.25 s of 2.6 s of CPU time for two reports at a twentieth of full size. From a derived scenario they mean little, so they are skipped there.
- Without a quorum the dashboard first kept "Serving in about 40 s" as its headline, in grey. A screenshot showed that this still reads as a promise. It now says that the state is unknown.

## The pages

Both pages are one document with an inline script, admitted by its hash, so they share their drawing code without a build step. The report holds its
JSON as gzip, which fits all 18,000 services and 329 domains into 1 MiB and leaves no user's text in the markup. The dashboard compares each refresh
with the document and changes only what differs, so that focus and selected text survive. That takes 23 to 31 ms with 329 domains.
