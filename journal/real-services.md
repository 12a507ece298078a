# Real services, and their users

## Where a service's data lives

PostgreSQL refuses to run as root, so the first real example needed `user`. An instance's data directory lies below the agent's, which has mode 0700 and holds its key.

| option | outcome |
| --- | --- |
| A second tree for data | Not built: one more path to configure, and existing data would move. |
| A mount namespace for each instance | Not built: it needs more than a change of user, and hides the instance's mounts. |
| Search permission on the agent's directory | Chosen. A key copied with mode 0644 would become readable, so the agent first makes every other entry private. |

The wrapper of a `oneshot` could have stayed root, to write its success file. It would then run with the service's `env`, such as an `LD_LIBRARY_PATH` that the
service can write to. It runs as the user instead, and gets that one file as a descriptor.

The example's scripts are inside its manifest, because the services' users often cannot read a checkout in a home directory.

## A power loss that drops unsynced writes

`examples/shop/power-loss.sh` puts the ledger nodes, agents and data on one loop-mounted ext4 image. During writes it stops every process and copies the image, which
lacks what was only in that file system's page cache. The copy boots with a new boot ID. Real, on a 2-core machine, with one client:

| PostgreSQL | runs | acknowledged | lost | serving after the boot |
| --- | ---: | ---: | ---: | --- |
| `fsync=on` | 3 | 100 each | 0 | 3.1 to 3.6 s; `lumen report` finds every grant in order |
| `fsync=off`, with one sync after 20 orders | 1 | 100 | 79 | |
| `fsync=off` | 2 | 100 each | | Never: `postmaster.pid` was empty. `lumen status` named `postgres/0` as the blocker. |

The last row was meant to show that the check can fail, and failed earlier than expected. The method drops no write that has reached the device, so it tests
neither a disk's volatile cache nor torn blocks.
