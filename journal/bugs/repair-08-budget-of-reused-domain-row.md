# `recover` gave a domain the budget of its row's former domain

- **Found by:** a model testing ledger repair and certificates.
- **Symptom:** A domain of 5,000 W stayed lowered to 5 W.
- **Cause:** Budgets of different plans were merged by ID.
- **Fix:** Budgets, and all carried records, are matched by identity.
- **Test:** `TestReusedDomainRowInheritsNoBudget`; repair/08.
