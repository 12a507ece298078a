# A retried stop_command ended the next process

- **Found by:** a model testing gated services and the handover.
- **Symptom:** After a handover, the `stop_command` of an ended start stopped the process that the normal scheduler had started since.
- **Cause:** The command was repeated until it succeeded, whatever the caller reported meanwhile.
- **Fix:** The retries end at `--exited` or a new call with the ID, and a call behind the open gate also cancels a run in progress. An agent that resumes a stop waits 1 s for stored notices. An `external` instance has no caller, so its command is still repeated.
- **Test:** `TestStopCommandEndsWithTheStartThatItIsFor`; script `gated/60`.
