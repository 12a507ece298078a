# PostgreSQL behind a chain of dependencies, with the recipes of docs/prepare.md. create-crashed-cluster.sh
# writes its data, and benchmarks/postgres-replay.sh times it. The chain stands for services that start slowly.
version: 1
region: prepare

orchestrator:
  nodes: [{name: ledger-1, address: 127.3.1.1}]

domains:
  - {name: site, budget_watts: 10}

machines:
  - {name: m1, address: 127.3.0.1, domain: site}
  - {name: m2, address: 127.3.0.2, domain: site}

services:
  - {name: dns, machines: [m2], command: [sleep, infinity], probe: {running: 15s}}
  - {name: secrets, machines: [m2], command: [sleep, infinity], probe: {running: 15s}, depends_on: [dns]}
  - {name: auth, machines: [m2], command: [sleep, infinity], probe: {running: 15s}, depends_on: [secrets]}

  - name: postgres
    machines: [m1]
    port: 5432
    depends_on: [auth]
    user: postgres
    start_estimate: 40s
    env: {PGDATA: /srv/example/cluster, PATH: "/srv/example/bin:/usr/bin:/bin"}
    prepare:
      estimate: 35s
      timeout: 1h
      # Single-user mode replays the log, opens no socket, and ends with a checkpoint. A standby must not use it.
      command: [sh, -c, 'test -e "$PGDATA/standby.signal" || test -e "$PGDATA/recovery.signal" || exec postgres --single postgres </dev/null']
    command: [postgres, -h, "${LUMEN_ADDRESS}", -p, "${LUMEN_PORT}", -k, ""]
    probe: {exec: [pg_isready, --host, "${LUMEN_ADDRESS}", --port, "${LUMEN_PORT}"], timeout: 10s}

  - name: assets
    type: oneshot
    machines: [m2]
    depends_on: [auth]
    env:
      # The rename makes it atomic, so the start can repeat whatever the preparation has not finished.
      UNPACK: 'test -d assets || { rm -rf partial && mkdir partial && tar -C partial -xf /srv/example/assets.tar && sync -f partial && mv partial assets; }'
    prepare: {command: [sh, -c, 'eval "$UNPACK" && find assets -type f -exec cat {} + >/dev/null'], timeout: 10m}
    command: [sh, -c, 'eval "$UNPACK" && cat assets/*']

  - name: row-check # It fails unless every committed row is there.
    type: oneshot
    machines: [m2]
    depends_on: [postgres]
    max_attempts: 1
    command:
      - sh
      - -ec
      - |
        endpoint=$(curl -sSf "$LUMEN_DISCOVERY_URL/v1/services/postgres" | jq -r '.instances[] | "\(.address):\(.port)"')
        psql -At "postgresql://postgres@${endpoint:?}/postgres" -c "SELECT count(*), sum(id) FROM orders" | diff - /srv/example/committed
