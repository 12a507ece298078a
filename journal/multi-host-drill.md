# A drill across hosts

**The question that one host cannot answer.** A drill's partition holds data in user space, so the kernel still completes every dial and acknowledges
every segment. Since [the full-size drill](full-size-drill.md), agents rely on the kernel to tell a dead peer from a slow one. When packets really
vanish, between the leader's host with the active relay and the others: do the others resume, does the isolated agent stop answering, and does it return
after the partition heals? Three hosts are the fewest with a majority on one side.
