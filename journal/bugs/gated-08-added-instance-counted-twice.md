# One process counted as two ready instances

- **Found by:** a model testing gated services and the handover.
- **Symptom:** After the plan had declared a moved task, its address was listed twice, and a dependent started below `min_ready`.
- **Cause:** The added instance kept its grant, and the new declared instance was probed at the same port.
- **Fix:** An instance without a caller is not probed while a sibling on its machine has the same port. Its `run_watts` stay charged beside those of the grant.
- **Test:** `TestDeclaredInstanceIsNotProbedAtTheProcessOfAnAddedOne`; script `gated/08`.
