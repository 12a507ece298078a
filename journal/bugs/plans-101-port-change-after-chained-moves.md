# A port change undid a move to a sibling's machine

- **Found by:** a model testing the operator's tools.
- **Symptom:** `db/1` had moved from m2 to m3, and `db/0` from m1 to m2. After a port change, one instance was ready in an empty directory on m1, and the data on m3 was unused.
- **Cause:** The check for plans/92 judged each move alone. The directory on m2 kept a user, and the move from m2 found a used one there. A move beside a sibling passed in the same way.
- **Fix:** The leader refuses if any ended move of the service leaves a directory unused at its destination, and any has a new directory at its origin.
- **Cost:** A manifest that removes one moved instance, and adds another port on the former machine of a second, needs two changes.
- **Test:** `TestPortChangeDoesNotUndoAMoveToTheMachineOfASibling`; script plans/101.
