version: 1
region: fixture
orchestrator:
  nodes: [{name: ledger-1, address: 127.0.0.11}, {name: ledger-2, address: 127.0.0.12}, {name: ledger-3, address: 127.0.0.13}]
domains: [{name: site, budget_watts: 100}, {name: rack, parent: site, budget_watts: 80}]
machines: [{name: m1, address: 127.0.0.21, domain: rack, idle_watts: 1.5}, {name: m2, address: 127.0.0.22, domain: rack, max_starts: 2}]
services:
  - {name: setup, type: oneshot, start_estimate: 1s, command: [sh, -c, "echo $GREETING"], env: {GREETING: prepared}, machines: [m1, m2]}
  - name: db
    type: external
    depends_on: [{service: setup, scope: machine}]
    start_watts: 10
    run_watts: 4
    start_estimate: 2s
    port: 5432
    command: [sh, -c, "echo started | tee up"]
    stop_command: [rm, -f, up]
    probe: {exec: [test, -e, up], timeout: 1m}
    machines: [m1, m2]
  - {name: web, depends_on: [db, {service: cache, kind: soft}], command: [sleep, "600"], probe: {running: 10ms}, machines: [m1]}
  - {name: cache, start_together: true, warmup: 1s, command: [sleep, "600"], machines: [m2, m2]}
