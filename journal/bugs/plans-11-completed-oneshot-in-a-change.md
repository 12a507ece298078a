# A completed `oneshot` ran again after a port change, and barred a change of type

- **Found by:** a model testing plan changes.
- **Symptom:** It ran twice in one boot and directory. A change of its type was refused even after the advised `lumen stop`.
- **Cause:** The completion stayed with the former row, and a stop does not end a completion.
- **Fix:** From entry version 3, the completion passes on with the directory, also if it follows the change. The history checker has the same rule. A change of type drops that of a stopped or removed instance, and an inventory does not bring it back.
- **Test:** `TestPortChangeKeepsACompletion`, `TestCompletionAfterAPortChangePassesOn`, `TestCompletionOutlastsAPortChange`, `TestStopPermitsAnotherTypeForACompletedOneshot`; plans/11.
