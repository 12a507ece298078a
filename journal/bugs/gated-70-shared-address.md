# A call closed the grant of a live caller with the same address

- **Found by:** a model testing the fixes for shutdowns and gates.
- **Symptom:** Two services of one guest started at once, above the budget. Conversely, a deleted pod stayed listed when a pod with its name in another namespace got its address.
- **Cause:** The fix of `gated/26` compared only the address and the ID.
- **Fix:** A caller is its service and ID. It displaces another at its address unless both declare ports and share none. A deleted pod is therefore still probed at a new pod that listens on its port without declaring it, and declares another.
- **Test:** `TestCallersShareAddressOnlyWithDisjointPorts`; scripts `gated/70` and `gated/71`.
