# Importers

An import decides what starts in a cold start, so a wrong guess either drops an edge or starts something that must not run.
The rule is to follow the source tool, and to list every deviation with its file and line.

## Decisions

| question | rejected | chosen, and why |
| --- | --- | --- |
| Where do overrides merge? | In the generated YAML, which is then loaded. An error would point into a file that the operator never wrote. | In the manifest loader, with imported values as its defaults. One parser checks both, and errors name the base file's line. |
| Compose profiles | All by default, which gives the published edge lists without a flag. | Only active ones. Profiles hold debugging and maintenance tools, which a cold start must not run. |
| Replicas | `docker compose up` for each instance: the first grant would start them all. | Create the containers, then `docker start` one. |
| A systemd order without a requirement | A hard edge, or none. | Soft: systemd waits too, and starts the unit even if the other fails. 95 of OpenBMC's 100 edges are of this kind, and 6 of them are broken as cycles. As hard edges they would refuse services. |
| `systemctl --job-mode=ignore-requirements` | It keeps `Wants=` within the budget, but a database would start without the mount that it requires. | At first a plain `systemctl start`, which broke budgets. Now [a transient unit](imported-commands.md) keeps both. |
| All units of a host | They include `poweroff.target`, and a region-wide stop would stop the network. | `--unit` is required there, and early-boot units are not pulled in. |
| Backstage APIs as services | The edges would equal the catalog's rows. But an API has no pods, so with real placement every consumer would wait for ever. | Edges from consumer to providers. |

## Libraries

- compose-go keeps no positions. The files are first read with Lumen's own reader, following `include` and `extends`, which also applies its size limits.
  Its `cli` package reads the process's environment, so only `loader` is used. Its schema library allocates 1.7 MB at the start of every `lumen` process
  (`GODEBUG=inittrace=1`), agents included. That is the price of one binary.
- go-systemd's parser keeps no line numbers, and rejects long lines and comments within a continuation. It gets a normalized text with one option for each assignment.

## Files as people save them

438 variants of 11 small inputs (encodings, line ends, delimiters, number formats, damaged values) went through every reader. Eight gave another result with no message.

| variants | result | now |
| --- | --- | --- |
| 2: `1.200` seconds between semicolons | Read as 1.2 s | An error that names both readings |
| 4: `Type=Oneshot`, `Type="oneshot"` and the like | An external service | The same, with a note, because systemd does not know these values either |
| 1: no-break spaces in a health check | Kept | Unchanged: it is the command's text |
| 1: an env file with CR line ends | One long value | Unchanged: Compose's own parser reads it so |

A second run, with 418 variants of 10 inputs, found no silent misreading that the source tool does not share: Compose itself drops accents from a project's name. It did show that a Backstage
entity with a misspelled kind vanished unless it had a relation, and that a pod field of the wrong type was reported in Go's terms at the item's last line. Both are fixed.

## Fields that were misread

| question | rejected | chosen, and why |
| --- | --- | --- |
| Two ditto marks in a CSV file | Reading them as text: the file is valid CSV, in which one cell holds the rows between them. `LazyQuotes` for the whole file hides rows in more ways. | An error if two lines of one record each look like a row. Only a row with a bare quote is parsed again, leniently. |
| `110.10000000000001` watts | Rounding every value, which would accept `1.0001` | Rounding within a relative error of 1e-13 |
| A new optional column | Requiring it beside extra columns, as the others are: files of the first release with a `note` column would fail. | It is not required, and only a similar name counts as a misspelling. |
| `required: false` | A hard edge, on the reading that only the target's absence is allowed | Soft: Compose also continues if the target fails. |
| `compose.override.yaml` | Leaving it out, as `--file` does | It is read, with a note. A project is usually run without `--file`. |
| `replace` for a pod with a claim | `always` for a Deployment: two pods could write to one volume. | `after_fence`, and only if the saved volume is remote. The pod alone does not show that. |
| 18,000 Compose services | A parser of our own | Limits that grow with the number of services. compose-go is linear here: a generated project took 41 CPU seconds and 910 MiB (real, one run on a loaded 32-core machine), a quarter of it splitting key paths. |

## Edges of published files

| set | declared | imported | difference |
| --- | ---: | ---: | --- |
| Compose files of Airflow, EdgeX, eShopOnDapr, Temporal, Zipkin and Debezium, with `--profile '*'` | 135 | 135 | None |
| Backstage's examples | 7 | 2 | An API does not run. Two rows through one API become one edge, and four APIs have no consumer. |
| The Parasol catalog | 123 | 121 | Five rows through one API give three edges that no other row has. |
| OpenBMC's state manager, with `--instance 0` | 187 | 100 | 76 rows name a unit outside the set, and 11 are `Wants=` without an order. Of the edges, 95 are soft. All are listed. |
