# A rename passed a hold to the siblings without a port

- **Found by:** a model testing the fix of repair/104, which had caused it.
- **Symptom:** A healthy sibling did not start, and `lumen explain` said that it had gone down in standby.
- **Cause:** Every new instance with the same port got the hold.
- **Fix:** If their count is unchanged, they are paired by occurrence. Only entries of version 3 have this rule.
- **Test:** `TestRenameOfAMachineHoldsNoSibling`; script repair/112.
