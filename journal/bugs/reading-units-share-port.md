# A unit passed its probe through the listener of another

- **Found by:** a model reading the code.
- **Symptom:** Of two gated or `external` units with one port, the one that never listened was ready.
- **Cause:** The agent attributed listeners only by the marker of the processes that it had started.
- **Fix:** A listener also belongs to the service that is named after the unit in its process's cgroup. Still open: any other listener without a marker passes both probes. Failing both would withdraw the instance that does listen.
- **Cost:** The agent reads the descriptors of all processes when the listeners of a shared port change.
- **Test:** `TestListenerOfAnotherUnitPassesNoProbe`; script gated/56.
