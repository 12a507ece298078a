# `unready_timeout` ended an instance that could not start again

- **Found by:** a model testing the core.
- **Symptom:** After `apply --allow-refused`, a passing failure of its dependency stopped a running instance of a refused service for good.
- **Cause:** The ledger granted the request for a restart whatever the admission of the service, and the agent sees no edges of such a service.
- **Fix:** From entry version 3, the request needs an admitted service.
- **Test:** `TestUnreadyTimeoutStopsNoInstanceOfARefusedService`; script plans/62.
