# One pod that disagreed with the base file stopped the sync

- **Found by:** a model testing recent fixes.
- **Symptom:** The sync was `failing` after the creation of a pod whose host port was not the `port` of the base file. The fix of gated/91 had caused this.
- **Cause:** The check failed the whole merge. So did four older ones: for a `start-estimate` below `prepare.estimate`, a workload with the name of a daemon beside a default `supervisor`, a static pod without a port for the probe of the base file, and one on a probed port.
- **Fix:** The sync [sets each aside](../../docs/sync.md#items-that-are-set-aside). `lumen import` and `lumen apply` still refuse them.
- **Test:** `TestPodWithAnotherHostPortThanTheBaseFileKeepsIt`, `TestStartEstimateBelowThatOfThePreparationIsSetAside`, `TestWorkloadWithTheNameOfADaemonGivesItNoSupervisor`, `TestStaticPodWithoutAPortForItsProbeIsLeftOut`, `TestNewStaticPodOnAProbedPortIsLeftOut`; script connectors/43.
