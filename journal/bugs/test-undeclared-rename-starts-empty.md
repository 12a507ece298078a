# A new machine name, address and port gave an instance an empty directory

- **Found by:** a model testing the stored identities.
- **Symptom:** One change gave a machine another name and address without `renamed_from`, and its instance another port. The instance started in an empty directory beside its data. b72c9077 refused that launch.
- **Cause:** The plan saw a removal and an addition, and the agent saw the data of a removed instance, which blocks no launch.
- **Fix:** If a service with data loses an instance with its machine, the plan marks its new instances on added machines as undecided. The agent gives those no empty directory beside unassigned data of the service.
  The machine's name in `identity` would also have refused each instance that is added after a declared rename. A plan without UIDs cannot store the mark, which remains a known issue.
- **Cost:** One entry of the plan for each such instance. A new host has no data, so it needs no decision.
- **Test:** `TestUndeclaredRenameWithAnotherAddressAndPortNeedsADecision`, `TestUndeclaredRenameRefusesNoLaunchWithoutUnassignedData`.
