# An ended stop of the region let a second outage end a later stop

- **Found by:** a model that read the change, before any release.
- **Symptom:** A machine missed a planned outage. One of its instances was stopped afterwards, and the next outage [ended that stop](outage-ends-stop-of-silent-machine.md) although the machine was only silent.
- **Cause:** The machine kept the index of the region's order, which stood for every order of its instances.
- **Fix:** Only the instance's own order counts. One that is given under a stop of the region is marked like that stop.
- **Test:** `TestEndedStopOfTheRegionDoesNotEndALaterStopOnASilentMachine`.
