# An outage ended the stop on a machine that was only cut off

- **Found by:** a model reading the ledger.
- **Symptom:** After `lumen stop db/2` and a reboot of half of the other machines, a replacement of `db/2` could start.
- **Cause:** Every order from before an outage ended on silent machines, so that those that die in a planned outage are replaced.
- **Fix:** That now takes a fence, a shared feed, a stop of the region, or a reboot that has ended the same order elsewhere. The ledger stores those orders.
- **Cost:** A stop whose machines all die in the outage stays until `lumen fence` or `lumen start`.
- **Test:** `TestOutageEndsAStopOnASilentMachineOnlyIfItHasReachedTheOrder`, `TestLateRebootEndsTheRestOfItsOrder`, `TestSharedFeedEndsAStopOnASilentMachine`.
