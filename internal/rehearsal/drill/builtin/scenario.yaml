# The longest dependency chain takes twice as long, so the leader dies in mid-recovery.
version: 1
faults:
  - {at: 7s, action: kill_leader, for: 4s}
