# A move left a dependent without its local dependency

- **Found by:** a model testing the core.
- **Symptom:** After `lumen move disks/0 m2`, `db` started on m1 without the `disks` that it needed there with `scope: machine`.
- **Cause:** Such an edge holds trivially without a local instance. A move to a named machine, and a manifest with a kept move, checked only the dependencies of the moved instance.
- **Fix:** Both are refused if a hard dependent stays on the old machine without another instance of the service.
- **Cost:** Two moves can no longer take such a pair to a machine that has neither. That needs a manifest.
- **Test:** `TestMoveLeavesNoDependentWithoutItsLocalDependency`; script plans/60.
