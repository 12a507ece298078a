# Witnesses that follow the plan

`lumen init` chose up to 15 witness candidates, and the list never changed. A reading of the manual's caveats showed what that means
after a few years of hardware changes: with most candidates gone, the ledger needs every node, and nothing shows it until a node fails on the
night of an outage.

| option | why not, or why |
| --- | --- |
| Every agent listens as a witness | 40,000 idle listeners and state files, and one more port that no instance may use anywhere. Not built. |
| Each agent derives the list from its plan | A witness must keep listening after the plan has dropped it, until the joint change has committed. Agents with different plan versions disagree. Not built. |
| **The leader renews the list, and tells the added machines** | The list was already part of the replicated configuration, and changing it changes no quorum. The existing two-entry change then puts live candidates in force. |

The leader keeps every candidate that is still declared, so an ordinary `apply` changes nothing. A removed witness stays at the end of the list until it is out of force.
The added machine syncs its endpoint before it listens, because a cold start needs it before any leader can call.

Removing most witnesses while a node is down would leave no wide quorum to replace them once they are switched off, so `apply` refuses that.

`TestWitnessesFollowThePlan` replaces every machine of a real cluster, cuts the power, and boots without one node. The protocol simulation does not change the list.
