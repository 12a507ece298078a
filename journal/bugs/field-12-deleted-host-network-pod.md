# A deleted pod was listed again through another program

- **Found by:** a model testing the release.
- **Symptom:** After the deletion of a pod with `hostNetwork`, discovery listed it again once another program listened on its port. In a recovery it kept its instance, and a hung one that the plan lacked lost its watts.
- **Cause:** Such a pod has no network namespace of its own, so only its probe showed whether it existed.
- **Fix:** A pod is [identified by its cgroup](../caller-identity.md), and a listener counts only if a process of that cgroup holds it.
- **Test:** `TestPodIsReadyOnlyThroughAListenerInItsCgroup`, `TestGrantClosesOnlyWhenItsPodIsDeleted`, `TestScriptThatBecomesTheServerEndsWithItsListener`; field/12, gated/120, connectors/120.
