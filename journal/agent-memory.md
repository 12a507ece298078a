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

## Second round

The agent then took 60 to 63 MiB, with a peak of up to 84, and the executable was growing.

| change | gain, by itself |
| --- | --- |
| Blocks of 128 machines or ports, packed as offsets from their minimum | The columns take 5.7 MiB instead of 12. |
| The deltas are protobuf `bytes`, which has the wire format of a packed `sint32` | No 16 MiB of `int32` at the peak (computed). |
| A collection between the decoder's steps | The peak of decoding falls by 12 MiB. |
| Only the edges of its own services; collections at 10% growth; at most 4 processors | The edges took 2.8 MiB. The others were not measured apart. |
| `MADV_DONTNEED` on the executable after the start | 8 to 10 MiB of RSS and of the peak. The pages stay in the page cache, so this frees memory only under pressure. |

The last was nearly removed as useless: with the file that `go build` had just written, 32 of its 35 MiB were mapped again. With a copy of the same file it works.
The likely cause is that the linker leaves large folios, which the kernel maps whole. [Performance](../docs/performance.md#an-agents-memory-and-idle-cpu) gives both cases.

A relay for 125 agents takes 4% of a core. A profile with 40 agents shows the TLS write and the thread wake-ups of each heartbeat, and no hot spot.
Reading heartbeats in batches would add latency to every report, and was not tried.
