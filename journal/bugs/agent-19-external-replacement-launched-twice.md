# A running external replacement is launched again

- **Found by:** a model testing the agent.
- **Symptom:** An agent without saved state returned its grant.
- **Cause:** A spec that was not yet fetched had the type `daemon`.
- **Fix:** The adoption, and a recheck of the machine, wait for the spec. The grant is returned only if the holder's records are known to be complete.
- **Test:** `TestExternalReplacementIsAdoptedOnceItsSpecArrives`; script `agent/19`.
