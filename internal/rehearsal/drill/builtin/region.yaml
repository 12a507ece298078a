# The region of `lumen drill` without arguments: 20 machines, 40 services and 300 instances, with soft
# cycles such as dns and metrics. The drill moves these addresses to a free block.
version: 1
region: builtin
orchestrator:
  replace_after: 5s
  nodes:
    - {name: ledger-1, address: 127.0.1.1}
    - {name: ledger-2, address: 127.0.1.2}
    - {name: ledger-3, address: 127.0.1.3}
domains:
  - {name: site, budget_watts: 3900}
  - {name: pd-1, parent: site, budget_watts: 1050}
  - {name: pd-2, parent: site, budget_watts: 1050}
  - {name: pd-3, parent: site, budget_watts: 1050}
  - {name: pd-4, parent: site, budget_watts: 1050}
machines:
  - {name: m1, address: 127.1.0.1, domain: pd-1, idle_watts: 100}
  - {name: m2, address: 127.1.0.2, domain: pd-2, idle_watts: 100}
  - {name: m3, address: 127.1.0.3, domain: pd-3, idle_watts: 100}
  - {name: m4, address: 127.1.0.4, domain: pd-4, idle_watts: 100}
  - {name: m5, address: 127.1.0.5, domain: pd-1, idle_watts: 100}
  - {name: m6, address: 127.1.0.6, domain: pd-2, idle_watts: 100}
  - {name: m7, address: 127.1.0.7, domain: pd-3, idle_watts: 100}
  - {name: m8, address: 127.1.0.8, domain: pd-4, idle_watts: 100}
  - {name: m9, address: 127.1.0.9, domain: pd-1, idle_watts: 100}
  - {name: m10, address: 127.1.0.10, domain: pd-2, idle_watts: 100}
  - {name: m11, address: 127.1.0.11, domain: pd-3, idle_watts: 100}
  - {name: m12, address: 127.1.0.12, domain: pd-4, idle_watts: 100}
  - {name: m13, address: 127.1.0.13, domain: pd-1, idle_watts: 100}
  - {name: m14, address: 127.1.0.14, domain: pd-2, idle_watts: 100}
  - {name: m15, address: 127.1.0.15, domain: pd-3, idle_watts: 100}
  - {name: m16, address: 127.1.0.16, domain: pd-4, idle_watts: 100}
  - {name: m17, address: 127.1.0.17, domain: pd-1, idle_watts: 100}
  - {name: m18, address: 127.1.0.18, domain: pd-2, idle_watts: 100}
  - {name: m19, address: 127.1.0.19, domain: pd-3, idle_watts: 100}
  - {name: m20, address: 127.1.0.20, domain: pd-4, idle_watts: 100}
services:
  - name: disk
    type: oneshot
    start_watts: 40
    start_estimate: 1s
    machines: [m1, m2, m3, m4, m5, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15, m16, m17, m18, m19, m20]
  - name: time
    start_watts: 20
    run_watts: 3
    port: 8001
    start_estimate: 800ms
    machines: [m1, m2, m3]
  - name: dns
    depends_on: [{service: metrics, kind: soft}]
    start_watts: 20
    run_watts: 3
    port: 8002
    start_estimate: 1200ms
    machines: [m4, m5, m6, m7, m8, m9]
  - name: logs
    depends_on: [{service: disk, scope: machine}, {service: dns, kind: soft}]
    start_watts: 20
    run_watts: 3
    port: 8003
    start_estimate: 800ms
    machines: [m1, m2, m3, m4, m5, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15, m16, m17, m18, m19, m20]
  - name: consensus
    depends_on: [dns, time, {service: disk, scope: machine}]
    start_together: true
    start_watts: 20
    run_watts: 3
    port: 8004
    start_estimate: 1500ms
    machines: [m10, m11, m12]
  - name: config
    depends_on: [consensus]
    max_dependent_starts: 30
    start_watts: 20
    run_watts: 3
    port: 8005
    start_estimate: 1500ms
    machines: [m13, m14, m15, m16, m17, m18]
  - name: secrets
    depends_on: [consensus, {service: audit, kind: soft}]
    start_watts: 20
    run_watts: 3
    port: 8006
    start_estimate: 1500ms
    machines: [m1, m2, m19, m20]
  - name: registry
    depends_on: [dns, {service: disk, scope: machine}]
    start_watts: 20
    run_watts: 3
    port: 8007
    start_estimate: 1500ms
    machines: [m3, m4, m5, m6]
  - name: identity
    depends_on: [secrets, config]
    priority: 0
    start_watts: 20
    run_watts: 3
    port: 8008
    start_estimate: 1s
    machines: [m7, m8, m9, m10, m11, m12]
  - name: metrics
    depends_on: [dns, config]
    start_watts: 20
    run_watts: 3
    port: 8009
    start_estimate: 800ms
    machines: [m1, m2, m3, m4, m13, m14, m15, m16, m17, m18, m19, m20]
  - name: blob-store
    depends_on: [config, {service: disk, scope: machine}]
    start_watts: 20
    run_watts: 3
    port: 8010
    start_estimate: 1500ms
    machines: [m5, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15, m16, m17, m18, m19, m20]
  - name: queue
    depends_on: [consensus, {service: disk, scope: machine}]
    start_together: true
    start_watts: 20
    run_watts: 3
    port: 8011
    start_estimate: 800ms
    machines: [m1, m2, m3, m4, m5]
  - name: cache
    depends_on: [config]
    warmup: 1s
    start_watts: 40
    run_watts: 3
    port: 8012
    start_estimate: 2s
    machines: [m1, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15, m16, m17, m18, m19, m20]
  - name: users-db
    depends_on: [secrets, {service: disk, scope: machine}]
    warmup: 1s
    start_watts: 40
    run_watts: 3
    port: 8013
    start_estimate: 2s
    machines: [m2, m3, m4, m5, m6, m7]
  - name: orders-db
    depends_on: [secrets, {service: disk, scope: machine}]
    warmup: 1s
    start_watts: 40
    run_watts: 3
    port: 8014
    start_estimate: 2s
    machines: [m8, m9, m10, m11, m12, m13]
  - name: catalog-db
    depends_on: [secrets, {service: disk, scope: machine}]
    warmup: 1s
    start_watts: 40
    run_watts: 3
    port: 8015
    start_estimate: 2s
    machines: [m14, m15, m16, m17, m18, m19]
  - name: audit
    depends_on: [queue, identity]
    start_watts: 20
    run_watts: 3
    port: 8016
    start_estimate: 1500ms
    machines: [m1, m2, m3, m20]
  - name: alerts
    depends_on: [metrics, {service: email, kind: soft}]
    start_watts: 20
    run_watts: 3
    port: 8017
    start_estimate: 1500ms
    machines: [m4, m5, m6]
  - name: flags
    depends_on: [config]
    start_watts: 20
    run_watts: 3
    port: 8018
    start_estimate: 800ms
    machines: [m7, m8, m9, m10]
  - name: sessions
    depends_on: [cache, identity]
    start_watts: 20
    run_watts: 3
    port: 8019
    start_estimate: 1500ms
    machines: [m11, m12, m13, m14, m15, m16, m17, m18]
  - name: users
    depends_on: [users-db, identity, {service: flags, kind: soft}]
    start_watts: 20
    run_watts: 3
    port: 8020
    start_estimate: 1200ms
    machines: [m1, m2, m3, m4, m5, m6, m19, m20]
  - name: catalog
    depends_on: [catalog-db, cache, {service: search, kind: soft}]
    start_watts: 20
    run_watts: 3
    port: 8021
    start_estimate: 1s
    machines: [m7, m8, m9, m10, m11, m12, m13, m14, m15, m16]
  - name: search
    depends_on: [catalog, blob-store]
    warmup: 1s
    start_watts: 40
    run_watts: 3
    port: 8022
    start_estimate: 2s
    machines: [m1, m2, m3, m4, m5, m6, m17, m18, m19, m20]
  - name: inventory
    depends_on: [orders-db, queue]
    start_watts: 20
    run_watts: 3
    port: 8023
    start_estimate: 800ms
    machines: [m7, m8, m9, m10, m11, m12]
  - name: pricing
    depends_on: [catalog, {service: flags, kind: soft}]
    start_watts: 20
    run_watts: 3
    port: 8024
    start_estimate: 1200ms
    machines: [m13, m14, m15, m16, m17, m18]
  - name: payments
    depends_on: [orders-db, identity, {service: fraud, kind: soft}]
    min_ready: 100%
    replace: always
    priority: 0
    start_watts: 20
    run_watts: 3
    port: 8025
    start_estimate: 800ms
    machines: [m1, m2, m3, m4, m19, m20]
  - name: fraud
    depends_on: [payments, users]
    start_watts: 20
    run_watts: 3
    port: 8026
    start_estimate: 800ms
    machines: [m5, m6, m7, m8]
  - name: cart
    depends_on: [sessions, pricing]
    start_watts: 20
    run_watts: 3
    port: 8027
    start_estimate: 800ms
    machines: [m9, m10, m11, m12, m13, m14, m15, m16]
  - name: orders
    depends_on: [inventory, payments]
    start_watts: 20
    run_watts: 3
    port: 8028
    start_estimate: 800ms
    machines: [m1, m2, m3, m4, m17, m18, m19, m20]
  - name: shipping
    depends_on: [orders, queue]
    start_watts: 20
    run_watts: 3
    port: 8029
    start_estimate: 1500ms
    machines: [m5, m6, m7, m8]
  - name: email
    depends_on: [queue, users]
    start_watts: 20
    run_watts: 3
    port: 8030
    start_estimate: 1s
    machines: [m9, m10, m11, m12]
  - name: images
    depends_on: [blob-store, cache]
    start_watts: 20
    run_watts: 3
    port: 8031
    start_estimate: 1500ms
    machines: [m1, m2, m13, m14, m15, m16, m17, m18, m19, m20]
  - name: reviews
    depends_on: [catalog, users]
    start_watts: 20
    run_watts: 3
    port: 8032
    start_estimate: 800ms
    machines: [m3, m4, m5, m6, m7, m8]
  - name: ranking
    depends_on: [search, {service: reviews, kind: soft}]
    start_watts: 20
    run_watts: 3
    port: 8033
    start_estimate: 1s
    machines: [m9, m10, m11, m12, m13, m14, m15, m16]
  - name: checkout
    depends_on: [cart, orders]
    start_watts: 20
    run_watts: 3
    port: 8034
    start_estimate: 1500ms
    machines: [m1, m2, m3, m4, m17, m18, m19, m20]
  - name: api
    depends_on: [checkout, search, {service: ranking, kind: soft}]
    start_watts: 20
    run_watts: 3
    port: 8035
    start_estimate: 1500ms
    machines: [m5, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15, m16]
  - name: web
    depends_on: [api, images]
    start_watts: 20
    run_watts: 3
    port: 8036
    start_estimate: 1s
    machines: [m1, m2, m3, m4, m5, m6, m7, m8, m17, m18, m19, m20]
  - name: edge
    depends_on: [web, dns]
    start_watts: 20
    run_watts: 3
    port: 8037
    start_estimate: 1200ms
    machines: [m9, m10, m11, m12, m13, m14]
  - name: reports
    depends_on: [orders, blob-store]
    priority: 4
    start_watts: 20
    run_watts: 3
    port: 8038
    start_estimate: 1s
    machines: [m15, m16, m17]
  - name: backups
    depends_on: [blob-store, orders-db]
    priority: 4
    start_watts: 20
    run_watts: 3
    port: 8039
    start_estimate: 1s
    machines: [m18, m19, m20]
