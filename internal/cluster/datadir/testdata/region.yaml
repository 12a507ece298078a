version: 1
region: test
orchestrator:
  nodes:
    - {name: ledger-1, address: 127.0.1.1, port: 7450}
    - {name: ledger-2, address: 127.0.1.1, port: 7451}
    - {name: ledger-3, address: 127.0.1.3}
domains:
  - {name: site, budget_watts: 100}
machines:
  - {name: m1, address: 127.0.1.1, domain: site}
  - {name: m2, address: "::1", domain: site}
  - {name: idle, address: 127.1.0.3, domain: site}
services:
  - {name: db, machines: [m1], port: 7455, command: [/usr/bin/db], env: {PASSWORD: db-secret}}
  - {name: web, machines: [m2], command: [/usr/bin/web], env: {PASSWORD: web-secret}}
