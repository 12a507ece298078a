# A pod got the instance of another host port

- **Found by:** a model testing the clients and connectors.
- **Symptom:** In a rollout that changed the host port, discovery listed a port at which nothing had listened.
- **Cause:** The admission policy passed no `--port`.
- **Fix:** It passes a pod's only host port. Still open: a pod with several, of which the base file may choose any.
- **Cost:** The import refuses a base file that gives such pods another `port`.
- **Test:** `TestBasePortThatNoCallerFitsIsRefused`; script gated/91, whose calls now have the flag, and `revisions` of script connectors/60, which checks the policy's command.
