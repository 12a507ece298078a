# Three kinds of cycle. `lumen check` refuses the two hard ones and breaks the soft one; a drill
# starts the six services that depend on neither hard cycle.
version: 1
region: cycles
orchestrator:
  nodes:
    - {name: ledger-1, address: 127.0.1.1}
    - {name: ledger-2, address: 127.0.1.2}
    - {name: ledger-3, address: 127.0.1.3}
  depends_on: [secrets]
domains:
  - {name: site, budget_watts: 10}
  - {name: pd-1, parent: site, budget_watts: 6}
  - {name: pd-2, parent: site, budget_watts: 6}
machines:
  - {name: m1, address: 127.1.0.1, domain: pd-1}
  - {name: m2, address: 127.1.0.2, domain: pd-1}
  - {name: m3, address: 127.1.0.3, domain: pd-2}
  - {name: m4, address: 127.1.0.4, domain: pd-2}
services:
  # These start. dns and metrics form a cycle with one soft edge.
  - {name: dns, depends_on: [{service: metrics, kind: soft}], start_estimate: 200ms, machines: [m1, m3]}
  - {name: metrics, depends_on: [dns], start_estimate: 200ms, machines: [m2, m4]}
  - {name: database, depends_on: [dns], start_estimate: 1s, machines: [m1]}
  - {name: api, depends_on: [database], start_estimate: 500ms, machines: [m2, m3]}
  - {name: web, depends_on: [api, {service: reports, kind: soft}], start_estimate: 200ms, machines: [m1, m4]}
  - {name: solo, start_estimate: 200ms, machines: [m4]}

  # Refused: the orchestrator's hosts need secrets, which leads back to the orchestrator.
  - {name: secrets, depends_on: [identity], start_estimate: 200ms, machines: [m1]}
  - {name: identity, depends_on: [orchestrator], start_estimate: 200ms, machines: [m3]}

  # Blocked: each needs a refused service.
  - {name: billing, depends_on: [secrets, database], start_estimate: 200ms, machines: [m2]}
  - {name: reports, depends_on: [ring-01], start_estimate: 200ms, machines: [m4]}

  # Refused: a hard cycle of 30 services.
  - {name: ring-01, depends_on: [ring-02], start_estimate: 200ms, machines: [m1]}
  - {name: ring-02, depends_on: [ring-03], start_estimate: 200ms, machines: [m2]}
  - {name: ring-03, depends_on: [ring-04], start_estimate: 200ms, machines: [m3]}
  - {name: ring-04, depends_on: [ring-05], start_estimate: 200ms, machines: [m4]}
  - {name: ring-05, depends_on: [ring-06], start_estimate: 200ms, machines: [m1]}
  - {name: ring-06, depends_on: [ring-07], start_estimate: 200ms, machines: [m2]}
  - {name: ring-07, depends_on: [ring-08], start_estimate: 200ms, machines: [m3]}
  - {name: ring-08, depends_on: [ring-09], start_estimate: 200ms, machines: [m4]}
  - {name: ring-09, depends_on: [ring-10], start_estimate: 200ms, machines: [m1]}
  - {name: ring-10, depends_on: [ring-11], start_estimate: 200ms, machines: [m2]}
  - {name: ring-11, depends_on: [ring-12], start_estimate: 200ms, machines: [m3]}
  - {name: ring-12, depends_on: [ring-13], start_estimate: 200ms, machines: [m4]}
  - {name: ring-13, depends_on: [ring-14], start_estimate: 200ms, machines: [m1]}
  - {name: ring-14, depends_on: [ring-15], start_estimate: 200ms, machines: [m2]}
  - {name: ring-15, depends_on: [ring-16], start_estimate: 200ms, machines: [m3]}
  - {name: ring-16, depends_on: [ring-17], start_estimate: 200ms, machines: [m4]}
  - {name: ring-17, depends_on: [ring-18], start_estimate: 200ms, machines: [m1]}
  - {name: ring-18, depends_on: [ring-19], start_estimate: 200ms, machines: [m2]}
  - {name: ring-19, depends_on: [ring-20], start_estimate: 200ms, machines: [m3]}
  - {name: ring-20, depends_on: [ring-21], start_estimate: 200ms, machines: [m4]}
  - {name: ring-21, depends_on: [ring-22], start_estimate: 200ms, machines: [m1]}
  - {name: ring-22, depends_on: [ring-23], start_estimate: 200ms, machines: [m2]}
  - {name: ring-23, depends_on: [ring-24], start_estimate: 200ms, machines: [m3]}
  - {name: ring-24, depends_on: [ring-25], start_estimate: 200ms, machines: [m4]}
  - {name: ring-25, depends_on: [ring-26], start_estimate: 200ms, machines: [m1]}
  - {name: ring-26, depends_on: [ring-27], start_estimate: 200ms, machines: [m2]}
  - {name: ring-27, depends_on: [ring-28], start_estimate: 200ms, machines: [m3]}
  - {name: ring-28, depends_on: [ring-29], start_estimate: 200ms, machines: [m4]}
  - {name: ring-29, depends_on: [ring-30], start_estimate: 200ms, machines: [m1]}
  - {name: ring-30, depends_on: [ring-01], start_estimate: 200ms, machines: [m2]}
