# A new unready_timeout stopped a running instance

- **Found by:** a model testing the core.
- **Symptom:** A plan that added `unready_timeout` restarted an instance that had started without one.
- **Cause:** The agent read the timeout from the active plan.
- **Fix:** The agent retains the timeout of each open grant at a plan change. After its restart it reads the grant's saved settings.
- **Cost:** A longer or removed timeout also applies only from the next start.
- **Test:** `TestNewUnreadyTimeoutAppliesFromTheNextStart`, `TestAdoptedGrantKeepsItsUnreadyTimeout`; script plans/38.
