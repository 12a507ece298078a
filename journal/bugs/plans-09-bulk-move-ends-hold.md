# `lumen move MACHINE` started an instance that was held as retired

- **Found by:** a model testing plan changes.
- **Symptom:** The held instance started on another machine, although no operator had named it.
- **Cause:** A bulk move included held instances, and a move to another machine ends the hold.
- **Fix:** They stay, and the command names them. Moving one takes a command that names it.
- **Test:** `TestEvacuationLeavesInstancesThatAreHeldAfterDowntime`; plans/09.
