version: 1
region: luvara-1
orchestrator:
  nodes:
    - {name: ledger-1, address: 127.1.0.1}
    - {name: ledger-2, address: 127.1.0.1, port: 7500}
    - {name: ledger-3, address: "fd00::3", domain: PD-001}
  depends_on: [{service: dns, kind: soft}]
domains:
  - {name: pd-001, parent: site, budget_watts: 45000.5}
  - {name: site, budget_watts: 12000000}
machines:
  - {name: m1, address: 127.1.0.1, domain: pd-001, idle_watts: 1.005, max_starts: 8}
machines_file: machines.csv
services:
  - name: Orders-DB
    type: external
    depends_on:
      - dns
      - {service: disks, kind: soft, scope: machine}
      - orchestrator
    min_ready: 67%
    priority: 0
    start_watts: 40
    run_watts: 6
    warmup: 1m
    start_estimate: 45s
    start_timeout: 10m
    stop_timeout: 2m30s
    soft_timeout: 0s
    max_attempts: 5
    max_starts: 4
    max_dependent_starts: 100
    start_together: all
    command: [/usr/bin/orders-db, 0755, 1.10, ~, no, "", "${LUMEN_ADDRESS}:${LUMEN_PORT}"]
    stop_command: [/usr/bin/orders-db, --stop]
    env: {UMASK: 0022, EMPTY: ""}
    probe: {http: /ready, timeout: 1s, interval: 10s, failure_threshold: 2}
    port: 5432
    machines: [m1, M1]
  - name: dns
  - {name: disks, type: oneshot, run_watts: 12}
instances_file: instances.csv
