version: 1
region: test
orchestrator: {nodes: [{name: ledger-1, address: 127.0.1.1}]}
domains: [{name: site, budget_watts: 100}]
machines:
  - {name: M1, address: 127.1.0.1, domain: site}
  - {name: m2, address: 127.1.0.2, domain: site}
  - {name: m3, address: "::1", domain: site}
services:
  - {name: DB, machines: [m1, m2], port: 5432}
  - {name: db.orders, machines: [m1], port: 5433}
  - {name: dual, machines: [m1, m3], port: 80}
  - {name: worker, machines: [m1, m1]}
  - {name: migrate, type: oneshot, machines: [m1]}
  - {name: down, machines: [m2], port: 81}
