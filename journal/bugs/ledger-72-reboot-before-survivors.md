# One reboot during a restart of the ledger ended controls

- **Found by:** a model testing controls across outages.
- **Symptom:** The stop of a fenced instance, and a waiver, ended although six of seven machines had kept their power.
- **Cause:** The rebooted machine registered before any survivor was confirmed, which began a recovery.
- **Fix:** While a control is in force, the leader defers registrations until most machines are known to have survived or rebooted, for at most one timeout.
- **Cost:** After a planned outage, the first machines register up to 4 s later.
- **Test:** `TestOneRebootBeforeTheSurvivorsAreHeardEndsNoControl`; script ledger/72.
