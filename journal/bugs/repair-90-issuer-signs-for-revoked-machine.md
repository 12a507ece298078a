# The key of a machine issuer acted as a revoked machine

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** Hosts accepted a certificate that an issuer's key had signed for a revoked machine.
- **Cause:** A revocation covered the issue indexes below its own, and the signer chooses that index.
- **Fix:** The revocation also [locks the machine](../machine-issuers.md#costs) against every issuer, until an operator's `issue` or `provision` is recorded. `lumen recover` takes a lock from agents, but no unlock.
- **Test:** `TestMachineIssuerCannotSignForARevokedMachineUntilItsNextIssue`; repair/90.
