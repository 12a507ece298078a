# A replacement was placed in a full domain below one with machines

- **Found by:** a model that read the change, before any release.
- **Symptom:** It stayed idle on a machine whose domain lacked the power, although another had room.
- **Cause:** The [indexed search](field-03-replacement-search.md) checked the power of the first machine's domain, and then chose among all machines below it. A machine's domain need not be a leaf.
- **Fix:** One step of the search covers only the domain's own machines.
- **Test:** `TestSearchChecksThePowerOfADomainBelowOneWithMachines`.
