# A stop did not wait for a removed service

- **Found by:** a model testing plan changes.
- **Symptom:** A database got SIGTERM while a dependent that a plan had removed was still saving.
- **Cause:** The stop order came from the edges of the active plan, in which a removed service had none.
- **Fix:** The plan keeps the edges from a removed service until a later change finds that it no longer runs. From entry version 3 they order stops. A service that an earlier release removed has none.
- **Cost:** One plan field that earlier builds ignore.
- **Test:** `TestStopFollowsTheEdgesOfRemovedServices`; script plans/33.
