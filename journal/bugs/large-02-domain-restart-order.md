# Beside a dead machine, a domain restarted in an order that did not fit

- **Found by:** a model testing cold starts of large regions.
- **Symptom:** After a power cut of its domain, a large start never fitted again.
- **Cause:** The rebuild at the yield accepted any order of the running instances, and kept it after they had died. It also reserved one member's surge for a running group, which the liveness search then showed.
- **Fix:** A rebuild keeps the order of a cold start unless another has smaller losses. A group whose members die reserves its whole surge again.
- **Test:** `TestOnlyOrderThatFitsSurvivesFaultsElsewhere`, `TestGroupThatRanAtAYieldKeepsItsWholeSurgeAfterAPowerCut`; script large/02.
