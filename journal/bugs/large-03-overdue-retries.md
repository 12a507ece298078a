# Retries of a hanging service starved a larger start

- **Found by:** a model testing cold starts of large regions.
- **Symptom:** A start of priority 0 never got the power that two overlapping attempts of priority 4 took in turn.
- **Cause:** Nothing waited for a start that needed the power of an overdue one, even if `start_timeout` would end that.
- **Fix:** The retry of an overdue attempt waits while another instance or group would fit once such attempts have ended.
- **Test:** `TestOverdueRetriesDoNotStarveALargerStart`; script large/03.
