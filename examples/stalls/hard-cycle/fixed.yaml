# dns can serve its cached zones until db is up, so that edge is soft.
version: 1
region: stalls
orchestrator:
  nodes: [{name: ledger-1, address: 127.0.1.1}]
domains:
  - {name: site, budget_watts: 1000}
  - {name: rack-a, parent: site, budget_watts: 400}
  - {name: rack-b, parent: site, budget_watts: 400}
machines_file: ../machines.csv
services:
  - {name: web, depends_on: [api], machines: [m1, m2]}
  - {name: api, depends_on: [db], machines: [m1, m2]}
  - {name: db, depends_on: [dns], machines: [m3]}
  - {name: dns, depends_on: [{service: db, kind: soft}], machines: [m4]}
