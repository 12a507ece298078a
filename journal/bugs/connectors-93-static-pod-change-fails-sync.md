# A static pod that moved or became a DaemonSet stopped the sync

- **Found by:** a model testing the clients and connectors.
- **Symptom:** After a recovery had granted a static pod, the pod moved, or a DaemonSet of its name replaced it. The sync was `failing`, and applied no other change.
- **Cause:** The grant of a static pod stays open until a reboot or a fence. The leader then refuses another placement or type, and the sync had no other plan to send.
- **Fix:** After such a refusal the sync [sets that workload aside](../../docs/sync.md#items-that-are-set-aside), and sends the rest. The ledger's rules are unchanged.
- **Cost:** Until the grant closes, the plan has the former pod, and a recovery from that plan waits for it. A change of the pod's port still fails (connectors/112).
- **Test:** `TestRefusedChangeOfAStaticPodIsSetAside`, `TestRefusedChangeOfTheBaseFileStillFails`; script connectors/93.
