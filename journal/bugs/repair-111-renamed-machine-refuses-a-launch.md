# A renamed machine refused a launch beside a sibling's directory

- **Found by:** a model testing the operator's tools.
- **Symptom:** On a renamed machine, a new or moved instance failed to launch beside a directory that a sibling had left under the former name. After a rollback across a move and a port change, a move started in an empty directory beside the instance's data.
- **Cause:** Only the plan's rows said whose data a directory had, and a rename or a rollback lost that link.
- **Fix:** [Stored UIDs](../instance-identity.md), in the plan and in each directory.
- **Cost:** An ambiguous manifest needs an `id`, and copied data needs `--directory`.
- **Test:** `TestRenamedMachineKeepsItsDirectoriesAndMoves`, `TestRollbackAcrossAMoveAndAPortChangeKeepsTheDirectories`; scripts repair/111, repair/121 and, for the upgrade, repair/120. repair/123 kills the agent during the writes, and repair/124 has faults between a stop and the next start.
