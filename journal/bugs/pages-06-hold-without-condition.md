# The dashboard offered `lumen start` of a held instance without its condition

- **Found by:** a model testing the report and the dashboard.
- **Symptom:** The notice had the bare command, without "only if nothing has taken over its role".
- **Cause:** `createHold` left out the condition.
- **Fix:** It follows the command, for every kind of hold.
- **Test:** `TestDashboardShowsTheConditionOfAHoldsCommand`, in a browser.
