# A move back got the directory in which a sibling had run

- **Found by:** a model testing the fixes of plan changes and the scheduler.
- **Symptom:** After a port change, a sibling had used the instance's former directory, and the move returned to it unchecked. The fix of plans/64 had caused this.
- **Cause:** The move judged by one row, although two rows share a directory after a port change.
- **Fix:** It skips a former row if another row of that directory was last a sibling's.
- **Test:** `TestMoveSkipsADirectoryThatASiblingHasInherited`; script plans/65.
