# A service that was ready elsewhere took a domain's whole headroom

- **Found by:** a model testing cold starts of large regions.
- **Symptom:** Hung starts held all of a rack's power, or of a machine's `max_starts`.
- **Cause:** The share ended with the first ready instance in the region.
- **Fix:** In a domain or on a machine without a ready instance of it, a service's own starts get three quarters. It gets more, one start at a time, only when nothing else is starting on time or can start. Still open: a service that is ready in the same domain, or an instance that becomes eligible only after that. Limiting every service in that way was tried, and made two small regions with a known optimum serve 30% and 63% later.
- **Test:** `TestServiceThatHangsOnOneMachineLeavesAQuarter`; script large/08.

## Cost of the scheduler's fixes

The fixes large/01 to 03, 05 to 08 and 10, and scheduler/05 to 08, 14, 16 and 20 were compared together with commit `fef1084`, by `lumen simulate` on
`lumen generate --seed 1601 --hard-cycles 0`, with 14 profiles at `--scale 0.05` and `0.002`. No run had a violation. Full size was not measured.

| profile | scale | `serving_seconds` before | after |
| --- | ---: | ---: | ---: |
| `unreliable` | 0.05 | 1,884 | 1,908 |
| `lost-machines` (`settled_seconds`) | 0.002 | 1,773 | 1,787 |
| `leaf-power` | 0.002 | 3,509 | 3,529 |
| `mixed` | 0.002 | 1,576 | 1,571 |

The other 24 regions differ by less than 0.2%.
