# Joining while the CA is offline

**Problem.** The manual says to move the CA offline, and `lumen apply` then refused every change that added a machine. One new node stopped the nightly update of
2.1M placements. Keeping the CA online instead gives the host of an unattended job the power to become a ledger node.

## The plan change no longer depends on issuing

A declared machine without a certificate is only a silent machine, which every recovery already tolerates. So `apply` commits first, and a failure to issue is a warning.
One directory that cannot be written no longer stops the others.

## What signs

The options were compared on paper, except for the refusal in the first row, which is now a test.

| option | result |
| --- | --- |
| A standard intermediate CA | Every existing CA has a path length of 0, so each cluster would first need a rotation. X.509 cannot constrain the role for Go's verifier, which lacks constraints on directory names. The first release, the operator client and `curl` would then accept a ledger node from it. |
| A second root for agents, in the ledger's trust | The first release would trust it for every role. A relay that was dark would refuse new machines until it had heard the leader. |
| Ledger nodes sign with their own keys | It adds no key, but the removal of a node would revoke the machines that it had signed. |
| Spare certificates, issued in advance | A certificate names the machine and its ID, and neither is known in advance. |
| **An intermediate that only Lumen's own verifier accepts** | Chosen. |

The path length of 0 looked like the obstacle, and became the safeguard. Every standard verifier refuses a chain through the issuer. Lumen verifies the two links
separately, and then requires the role `agent`. A verifier that does not know the rule therefore accepts nothing, instead of everything. An existing cluster needs
one command, and no host has to learn of the issuer.

The issuer is an identity with an issue index, like a user, so revocations needed no new record. Its machines count as certificates of its CA, so a rotation retires them.

## Costs

- Lumen's TLS configurations now switch the standard verification off and call it themselves. One function does that for clients, servers, signed statements and a host's own certificate.
  A table of twelve chains tests the first three.
- The issuer chooses the issue index of what it signs, so that index cannot revoke it. The revocation of a machine therefore also *locks* it against all issuers, until an operator records a new issue (`repair/90`).
  Capping the index at the issuer's own needs no record, but would end `provision` of a revoked machine with the CA offline, and lock out those that were provisioned so. For the same reason a running host
  accepts a replacement only from the CA.
- The key can impersonate an existing machine, a witness included. Its holder also has an operator's certificate, which can already run a command on any machine.
  Restricting it to new rows of the plan would exclude a machine that changed its address or lost its disk.
- Prometheus needs the issuer's certificate to scrape such agents.

`POST /v1/node-files` returns every command and `env`, and still needs the CA's signature. An issuer gets only `cluster.json` and the revocations. The agent
fetches its plan at its first start, by the path that already replaced a damaged one.
