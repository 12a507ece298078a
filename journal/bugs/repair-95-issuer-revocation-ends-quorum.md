# The revocation of an issuer ended the quorum

- **Found by:** a model testing the operator's tools.
- **Symptom:** With one node down, `lumen certificate revoke issuer/NAME` locked out most witnesses, and nothing committed afterwards.
- **Cause:** The quorum check covered only the revocation of a machine. It also skipped `node/NAME --issued-before`.
- **Fix:** The leader first excludes every host that the revocation may cover. If no quorum would remain, it reads their certificates in a TLS handshake, and checks again without those that stay valid.
- **Cost:** The revocation of a node or an issuer appends an empty entry first.
- **Test:** `TestRevocationExcludesEachHostThatItMayCover`, `TestConfirmQuorumCountsOnlyHostsThatStillSync`; script repair/95.
