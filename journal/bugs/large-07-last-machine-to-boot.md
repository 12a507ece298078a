# The last machine of a domain to boot lost its reservation

- **Found by:** a model testing cold starts of large regions.
- **Symptom:** After a power cut of a rack, a small start went ahead of an instance on a silent machine, which then never fitted.
- **Cause:** The other order that replaced the sequence took silent instances to run indefinitely.
- **Fix:** While an instance is silent, a start must also leave an order in which it restarts, if there is one. Cost: such a start waits until the machine returns or `replace_after` passes.
- **Test:** `TestLastMachineToBootKeepsItsReservationAfterAPowerCutOfItsDomain`; script large/07.
