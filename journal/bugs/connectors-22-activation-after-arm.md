# A staged change of the sync was activated after lumen arm

- **Found by:** a model testing the importers and the sync.
- **Symptom:** A service was removed while the state was `deferred`.
- **Cause:** The state was checked only before the staging.
- **Fix:** It is checked again before the activation is proposed.
- **Test:** `TestStagedSyncChangeIsNotActivatedAfterArm`; script connectors/22.
