# A command ran again if the state holder died just after its success

- **Found by:** a model reading the wrapper.
- **Symptom:** After an agent's restart, a `oneshot` or `external` command that had succeeded ran again. An upgrade restarts the agent and then kills the holder.
- **Cause:** The holder answered the wrapper before it had written the success file, and was then the only copy.
- **Rejected:** A wrapper that always writes the file cannot exit on a hung disk.
- **Fix:** The wrapper also waits for a reply that follows the write. After 2 s without one it repeats its message, and writes the file itself if no holder answers.
- **Cost:** Such a command ends 2 s later on a hung disk, and beside a holder of an earlier release.
- **Test:** `TestSuccessOutlastsAHolderThatDiesBeforeWritingIt`, `TestWrapperExitsWhileTheSuccessFileCannotBeWritten`.
