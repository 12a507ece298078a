# A dead machine or a shortage discarded the only order that fits

- **Found by:** a model testing cold starts of large regions.
- **Symptom:** A service never started, although its domain held all instances in one order.
- **Cause:** The search for a complete order counted running instances twice, and gave up for the whole region if one domain was short.
- **Fix:** The search takes only what has yet to start, and ignores the domains that no order fits. Every rebuild first tries the order of a cold start. Cost: a rebuild in a shortage compares up to 8 orders instead of 5.
- **Test:** `TestOnlyOrderThatFitsSurvivesFaultsElsewhere`, `TestLivenessWithAFaultInAnotherDomain`; script large/01.
