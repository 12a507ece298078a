version: 1
region: fixture
highest_node_id: 3
nodes:
    - id: 1
      name: ledger-1
      endpoint: 127.0.0.11:7402
    - id: 2
      name: ledger-2
      endpoint: 127.0.0.12:7402
    - id: 3
      name: ledger-3
      endpoint: 127.0.0.13:7402
ca_file: operator/ca.pem
certificate_file: operator/certificate.pem
key_file: operator/key.pem
