# The suggested budget was lower than the present one

- **Found by:** a model testing status, doctor and the reports.
- **Symptom:** `lumen budget set site 1600` for a budget of 2,000 W.
- **Cause:** The value ignored the quarter that the scheduler keeps from starts that may hang.
- **Fix:** It includes that quarter, and is omitted unless it is higher.
- **Test:** `TestSuggestedBudgetIsAboveThePresentOne`; script reports/14.
