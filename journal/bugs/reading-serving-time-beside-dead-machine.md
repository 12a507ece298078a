# The report and the status gave different serving times beside a dead machine

- **Found by:** a model testing reports.
- **Symptom:** A machine died during its last start, after all others were ready. The status said 4,043 s, and the report 4,093 s.
- **Cause:** The status dates serving at the last ready record that it needs. The report dated it at the suspension of the machine.
- **Fix:** A condition that holds because a machine is abandoned is dated at the last change of a ready count.
- **Test:** `TestServingTimeOmitsTheWaitForAnAbandonedMachine`, `TestViewsAgreeOnALostQuorumAndADeadMachine`.
