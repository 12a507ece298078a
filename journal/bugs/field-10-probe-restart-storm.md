# `unready_timeout` restarted all instances of an overloaded service within a second

- **Found by:** a model that turned public outage reports into cases on real processes.
- **Symptom:** An overload made 6 instances fail their probes, and all 6 were restarted within a second.
- **Cause:** The ledger waited only for the exit of one instance before it stopped the next.
- **Fix:** It records the latest restart of each service, and waits until that instance has been ready again, or is overdue, held, removed or on an absent machine.
- **Rejected:** Ending the wait at a failed attempt. An overload can make each restart fail at once, and the storm would return.
- **Test:** `TestUnreadyTimeoutWaitsForTheRestartedInstance`; field/10.
