# A newly provisioned machine trusted a plan that contradicted the lost ones

- **Found by:** a model reading the code.
- **Symptom:** After `lumen recover` had lost plan versions, an instance started in another's data directory. Without its state files, the agent also registered a process as another service.
- **Cause:** The checks compared the plan with the agent's former plan and saved settings, which a new directory lacks.
- **Fix:** A launch writes its port and generation beside the data. It fails if its service and port last ran in an earlier epoch, in a directory that no row of the plan gives them. A process of an earlier epoch without saved settings is identified by its environment. Neither covers a directory that an earlier release launched in last, an instance without a port, or a process that has overwritten its environment: no record of them exists.
- **Cost:** One unsynced write of 33 bytes for each launch. After a recovery, a port change to the port of a removed instance whose row was reused fails until that instance's directory is moved away.
- **Test:** `TestLaunchRefusesAnotherDirectoryThanThatOfALostPlan`, `TestOpenIdentifiesAProcessOfAnEarlierEpochWithoutSavedState`; script `repair/93`.
