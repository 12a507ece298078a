# The sync was current after a move or a rollback

- **Found by:** a model testing the importers and the sync.
- **Symptom:** `status` and `doctor` called a plan confirmed that differed from Kubernetes.
- **Cause:** A kept move was not reported, and the time of a confirmation was applied to any later version.
- **Fix:** Each kept move of a gated instance is set aside, with the command that undoes it. An operator's version has no confirmation until the sync has compared it.
- **Test:** `TestOperatorsVersionIsNotCurrent`; script connectors/08.
