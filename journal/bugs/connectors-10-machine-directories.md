# A new machine got no directory, or kept an outdated one

- **Found by:** a model testing the importers and the sync.
- **Symptom:** The machine could not join, and the state was `current`.
- **Cause:** The list of machines came from one reply and was kept in memory. An existing directory was skipped.
- **Fix:** The leader names the machines that have never registered. The sync compares the certificate in each directory with the plan, and sets an outdated one aside.
- **Test:** `TestNewMachinesGetDirectoriesAfterARestart`; script connectors/10.
