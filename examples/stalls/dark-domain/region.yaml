# rack-b stays dark, with two of the three members of the quorum db.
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
  - {name: db, start_together: true, machines: [m2, m3, m4]}
