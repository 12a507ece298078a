# A service that was ready elsewhere took a domain's whole headroom

- **Found by:** a model testing cold starts of large regions.
- **Symptom:** Hung starts held all of a rack's power, or of a machine's `max_starts`.
- **Cause:** The share ended with the first ready instance in the region.
- **Fix:** In a domain or on a machine without a ready instance of it, a service's own starts get three quarters. It gets more, one start at a time, only when nothing else is starting on time or can start. Still open: a service that is ready in the same domain, or an instance that becomes eligible only after that. Limiting every service in that way was tried, and made two small regions with a known optimum serve 30% and 63% later.
- **Test:** `TestServiceThatHangsOnOneMachineLeavesAQuarter`; script large/08.
