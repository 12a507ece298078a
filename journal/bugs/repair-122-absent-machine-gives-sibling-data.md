# A machine that missed the upgrade gave a new instance its sibling's data

- **Found by:** a model testing the stored identities.
- **Symptom:** While a machine was off, the plan got UIDs, an instance changed its port, and a new one took that port. The new one then ran on the other's data, and the other in an empty directory.
- **Cause:** The row that attributed the directory was reused before the agent had written its identity, and a new instance takes over such a directory by its port.
- **Fix:** The leader keeps those rows until their machine is confirmed or revoked. The agent takes over no data without an identity while a sibling with an earlier placement finds no directory.
- **Cost:** Some rows of a silent machine are reused later.
- **Test:** `TestRowOfAnUnlabeledDirectoryIsReusedOnlyOnAConfirmedMachine`, `TestNewInstanceTakesNoUnlabeledDirectoryThatASiblingLacks`; script repair/122.
