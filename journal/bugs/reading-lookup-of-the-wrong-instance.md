# A lookup was attributed to the wrong instance

- **Found by:** a model testing the change that caused it.
- **Symptom:** The agent identified a supervisor's unit in place of its task, the first of two callers with one address, a DNS pod in place of its clients, and an `external` instance through a reused PID.
- **Cause:** It took the first match of a cgroup, an address or a PID. It recognized a DNS pod only by a host port.
- **Fix:** A task's process precedes the cgroup. A shared address gives only candidates. A pod with the container port 53 is a forwarder. A PID counts only with its start time.
- **Test:** `TestTaskOwnsItsSocketInTheCgroupOfAnotherInstance`, `TestAddressOfTwoCallersIdentifiesNeither`, `TestPodThatServesDNSOwnsNoLookup`, `TestProcessWithAReusedPIDOwnsNoLookup`.
