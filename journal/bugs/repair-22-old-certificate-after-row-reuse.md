# An old certificate was accepted again when its machine got the same row

- **Found by:** a model testing repair procedures.
- **Symptom:** After remove m4, add m5, remove m5, add m4, the first certificate of m4 worked again.
- **Cause:** Hosts compared only the ID and the name of a certificate with the plan.
- **Fix:** The plan stores a first valid issue index for each reused row. `GET /v1/certificates` lists it as a revocation, so the commands of `fef1084` also issue certificates above it. The sync sets a directory with an earlier one aside.
- **Cost:** One optional column in the plan. Agents of earlier releases ignore it, and rows that those releases reused have no index.
- **Test:** `TestOldCertificateStaysRefusedWhenItsMachineGetsTheSameRow`, `TestNewMachinesGetDirectoriesAfterARestart`; script repair/22.
