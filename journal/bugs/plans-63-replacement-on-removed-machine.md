# The SRV target of a replacement on a removed machine did not resolve

- **Found by:** a model testing the core.
- **Symptom:** A manifest omitted the spare machine of a running replacement. That stayed listed, with a target that had no address.
- **Cause:** A regression of the fix of record/18, which omits every removed machine from the zone.
- **Fix:** In a plan that permits replacements, a removed machine resolves until it is revoked, or a declared one has its address.
- **Test:** `TestRemovedMachineResolvesWhileItCanHostAReplacement`; script plans/63.
