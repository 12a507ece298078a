# A replacement of fef1084 lost its directory after the upgrade

- **Found by:** a model reading the code.
- **Symptom:** After a power cut it got an empty directory. If it had exited before the upgrade, it could get that of another replacement.
- **Cause:** Only the records of one boot named the directory. The number of an exited one ignored a lower replacement that had restarted since.
- **Fix:** The present name becomes a synced symbolic link to the directory, also from the records of the boot before the upgrade. All lower replacements count. One that has exited gets no directory in which another ran later, or to which another's link leads. After a port change of the original, the next replacement is another instance with its own directory, as it was in fef1084.
- **Test:** `TestLegacyDirectoriesReturnToTheirReplacements`.
