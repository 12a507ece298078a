# The agent could not tell a deleted pod from a failing one

- **Found by:** a model reading the code.
- **Symptom:** A deleted pod, with or without an instance, was listed when a pod that never calls got its address. A hung pod that the plan lacked lost its watts. A pod that failed beside a surplus one never counted again.
- **Cause:** A deleted pod reports no exit, so the agent guessed from its probe.
- **Fix:** A call names its network namespace, and the agent records where the container runtime has mounted it. Once that mount is gone, the caller passes no probe. While it exists, the caller is not forgotten, and its grant does not close for its absence from the plan. Nor does that of a systemd unit, which reports its exit. Still open: a pod in the host's network or with its own kernel has no such mount.
- **Cost:** One read of the mount table for each call of a pod, and one `stat` for each successful probe.
- **Test:** `TestDeletedPodPassesNoProbe`, `TestDeletedSpareCallerTakesNoInstance`, `TestDepartedGrantClosesOnlyOnceItsPodIsDeleted`, `TestFailingPodIsKeptWhileItExists`, `TestHungUnitKeepsItsGrantUntilItsExit`; script gated/55, which mounts the namespaces itself, without a container runtime.
