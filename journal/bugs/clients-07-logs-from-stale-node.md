# lumen logs printed another instance's log

- **Found by:** a model testing the clients.
- **Symptom:** A node that was cut off resolved the name in an outdated plan.
- **Cause:** The client used the first node that answered.
- **Fix:** It begins with the leader, or the node with the highest commit index, as the other reads do.
- **Cost:** One request to each node before the first part of a log.
- **Test:** `TestInstanceIsResolvedByTheNewestNode`; script clients/07.
