# A node with the address of a dead one stopped the sync

- **Found by:** a model testing recent fixes.
- **Symptom:** The sync was `failing` until the operator fenced the dead machine.
- **Cause:** The leader refuses a plan that gives away the address of a removed machine whose instances may run, and only it knows those machines.
- **Fix:** The refusal names them in `address_conflict`. The sync then builds the change again, in which such a node is left out or keeps its former address.
- **Cost:** While such a node exists, each round compiles and sends two changes.
- **Test:** `TestNodeWithAReservedAddressIsLeftOutOrKeepsItsFormerRow`, `TestRefusalNamesTheReservedAddresses`; script connectors/50.
