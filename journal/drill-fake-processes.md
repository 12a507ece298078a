# Light fake processes

**Problem.** A drill needs one real process for each instance: 3,000 on a small host and 20,000 on a large one, often within
32,768 PIDs. Every thread takes a PID. A fresh machine has only Go, so the fake must be the `lumen` executable.

Means from `/proc` in real drills on a 2-core machine, with a cgo build:

| process | threads | anonymous memory | page tables | CPU time |
| --- | ---: | ---: | ---: | ---: |
| An idle subcommand, after all packages have initialized (the cleaner) | 6 to 7 | 2,600 KiB | 150 to 200 KiB | 11 to 16 ms |
| A fake that takes over in `init` | 4.1 | 874 KiB | 124 KiB | 5.1 ms |
| The same, with its other threads ended | 1 | 886 KiB | 154 KiB | 5.8 ms |
| An agent with 30 fakes and `GOMAXPROCS=1` | 6.9 | 7,100 KiB | 181 KiB | |

The fakes' CPU times were read within a minute of their start, in separate runs, so their difference is not significant.

**Taking over in `init`.** Go initializes the first package, by import path, whose imports are initialized. A package that
imports only `syscall` and its like runs before `os` and `time`, which every large library needs. Importing `history` would
bring in the YAML parser, so fakes send a fixed header and the raw HTTP body, and the drill builds the events. A test runs a
fake with `GODEBUG=inittrace=1` to keep this true.

**Ending the other threads.** The runtime has started its threads before any `init`, and no setting removes them. 20,000 fakes
would take 82,000 PIDs.

- A raw `fork` gives a child with one thread, but the supervisor follows the parent. Not built.
- Ending the threads only once the fake is ready needs nothing from the runtime, but a wave of starts would still take 4 PIDs
  each. Not built.
- Built: the fake disables preemption, blocks a real-time signal, installs a handler that calls `exit`, and signals itself until
  one thread is left.

The last relies on runtime internals and has run only on amd64, so it is behind `--single-threaded-fakes`. A drill of 600 such
fakes with every fault action ended with 0 violations. A drill of 20,000 has not been run.
