# A renamed machine gave an instance an empty directory, or a sibling's

- **Found by:** a model testing the operator's tools.
- **Symptom:** A stopped instance got another port and its machine another name; it was then listed in an empty directory. An instance that moved to an evacuated and renamed machine was listed with a sibling's stale data.
- **Cause:** The check for repair/97 matched only the port of the last launch. The plan has no rows for a new name, so a move asked the agent nothing.
- **Fix:** The first launch in an empty directory fails while the service has data from another machine name in a directory of no row. A move to a machine with the address of a removed one asks its agent.
- **Cost:** A new instance there needs the stale directories moved away. A move to a replaced host needs its agent up, or `--directories-checked`. A move to a machine that got both another name and another address is not checked.
- **Test:** `TestRenamedMachineRefusesAnEmptyDirectoryAfterAPortChange`, `TestMoveToARenamedMachineNeedsAnUnusedDirectory`; script repair/105.
