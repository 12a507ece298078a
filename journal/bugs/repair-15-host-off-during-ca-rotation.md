# A host that missed the beginning of a CA rotation was locked out

- **Found by:** a model testing repair procedures.
- **Symptom:** After `recover`, `member add` or `certificate rotate node/NAME` with the new CA, the host never joined.
- **Cause:** A host learns of the new CA only from a node that it can verify.
- **Fix:** Until `finish`, the new CA's directory holds the former key pair, which signs the nodes of `recover` and `member add`. `rotate node/NAME` refuses the new CA while a host is silent.
- **Cost:** A second copy of the former CA's key during a rotation. One that an earlier release began has no such copy.
- **Test:** `TestMachineThatMissedARotationJoinsNewNodes`, `TestNodeKeepsTheFormerAuthorityWhileAHostIsSilent`; script repair/15.
