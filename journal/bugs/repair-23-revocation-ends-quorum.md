# Revoking a machine while one host was down ended the quorum

- **Found by:** a model testing repair procedures.
- **Symptom:** On three hosts with one down, `certificate revoke machine/m2` left no leader, and could not be undone.
- **Cause:** A revocation did not check whether its machine was a needed witness.
- **Fix:** It passes `ConfirmQuorum`, unless the agent already has a certificate that the revocation spares. Revoking a needed witness is refused until the dead node is restored or removed.
- **Test:** `TestRevocationOfANeededWitnessIsRefused`; repair/23.
