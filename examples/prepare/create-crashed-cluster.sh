#!/bin/bash
# Fills DIRECTORY with what region.yaml expects in /srv/example: a PostgreSQL cluster that was killed by SIGKILL with
# ROW_COUNT committed rows in its log alone, their count and sum, and an archive. Needs root.
#
# Usage: create-crashed-cluster.sh DIRECTORY ROW_COUNT
set -euo pipefail
directory=$1 row_count=$2 writer_count=4
cd "$directory"
ln -s "$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1)" bin
echo "an asset" >asset && tar -cf assets.tar asset
install -d -o postgres -m 700 cluster socket

as_postgres=(setpriv --reuid postgres --regid postgres --init-groups --pdeathsig KILL)
run_query() { "${as_postgres[@]}" psql -Atq -v ON_ERROR_STOP=1 -h "$PWD/socket" -c "$1"; }

"${as_postgres[@]}" bin/initdb --auth reject cluster >/dev/null
printf '%s\n' "local all postgres trust" "host all postgres 127.0.0.0/8 trust" >cluster/pg_hba.conf
printf '%s\n' "max_wal_size = 100GB" "checkpoint_timeout = 1d" "dynamic_shared_memory_type = mmap" >>cluster/postgresql.conf
"${as_postgres[@]}" bin/postgres -D cluster -h "" -k "$PWD/socket" -c shared_buffers=1GB 2>server.log &
server=$!
until run_query "" 2>/dev/null; do kill -0 $server && sleep 0.1; done

run_query "CREATE TABLE orders (id bigint PRIMARY KEY, customer float8, item float8, price float8);
  CREATE INDEX ON orders (customer); CREATE INDEX ON orders (item); CREATE INDEX ON orders (price)"
writers=()
for first in $(seq $writer_count); do
  run_query "INSERT INTO orders SELECT id, random(), random(), random() FROM generate_series($first, $row_count, $writer_count) id" &
  writers+=($!)
done
for writer in "${writers[@]}"; do wait "$writer"; done
echo "$row_count|$((row_count * (row_count + 1) / 2))" >committed

kill -STOP $server
kill -KILL $(ps --no-headers -o pid --ppid $server) $server
wait $server 2>/dev/null || true
