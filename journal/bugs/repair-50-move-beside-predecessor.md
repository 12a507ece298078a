# A move started a second process beside that of a former port

- **Found by:** a model testing the ledger's repair.
- **Symptom:** After a port change, `lumen move` started the instance elsewhere while its old process still ran.
- **Cause:** The move checked only the row of the new port, which was idle.
- **Fix:** A relocation is refused while its origin waits for a predecessor for which the destination would not wait.
- **Test:** `TestMoveIsRefusedWhileTheFormerPortMayRun`; script repair/50.
