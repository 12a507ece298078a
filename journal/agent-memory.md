# An agent's memory

An agent should stay under 64 MiB with the plan of 2.1M instances. `plan.Decode` allocated 105 MB, and the instance tables alone keep
24 bytes per instance, or 50 MB: the row, and its ID in the service's and the machine's list.

| option | instance tables, computed | outcome |
| --- | --- | --- |
| A 12-byte row for everyone | 42 MB | Not built: too little, and it changes the scheduler's loops. |
| Only the followed services' rows | small | Not built: the first lookup of a service would decode the plan again. |
| Machine and port columns, and the first ID of each service | 13 MB | Chosen: `plan.DecodeForMachine`. |

The ledger and the scheduler keep their tables and read them as before. Code that also runs in an agent uses accessors that work on
both forms. Decoding and validation are shared. The columns need IDs in the order that `Compile` assigns; any other plan gets the full tables.

The agent also returns the decoder's garbage to the kernel, and collects at 25% growth instead of 100%. Columns and collector were not measured
apart; [lookup speed](lookup-speed.md) has their cost together.

Wrong guesses, from real agents with five ledger nodes on a loaded 2-core machine:

- The executable was expected to take 15 MiB of the RSS. It takes 26 MiB after a start from a cold page cache, and 33 MiB
  when the file has just been written. That is nearly as much as the heap (30 to 32 MiB).
- A few lookups and the first NXDOMAIN, which built a map of all 58,000 names, added 7 to 9 MiB. Services are now found in the
  plan's own map, and machines by binary search.

The peak comes from decoding: the decompressed body and protobuf's two `int32` columns are live together. Reading those
columns from the zstd stream would remove most of it; this has not been tried.
