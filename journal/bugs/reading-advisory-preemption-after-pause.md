# An advisory preemption outlasted a pause

- **Found by:** a model reading the ledger's rules.
- **Symptom:** An agent that was absent between the order and `lumen pause` or `lumen inference disable` ended the start on its return. In a pause, nothing starts it again.
- **Cause:** The ledger checked both controls only when it recorded the order.
- **Fix:** A pause withdraws all such orders, and disabling an inference those of its reason. The doubled spare time stays, because an agent may have sent the signal.
- **Test:** `TestControlWithdrawsAnAdvisoryPreemption`.
