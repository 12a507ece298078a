# A hung watch was confirmed as current

- **Found by:** a model testing the importers and the sync.
- **Symptom:** Behind an HTTP load balancer, the plan lacked a new workload while the state was `current`.
- **Cause:** The probe was a separate request, and only the hung server enforced the timeout of a watch.
- **Fix:** Each watch asks to be ended after 30 s. One that is silent for 40 s fails, and the sync lists again.
- **Cost:** Four more requests in each 30 s. A hang can still go unnoticed for 40 s.
- **Test:** `TestSilentWatchFails`; script connectors/05.
