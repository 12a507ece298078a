# The longest dependency chain takes twice as long, so the leader dies in mid-recovery.
# Machine m20 never boots, and payments needs a replacement for its instance there.
version: 1
boot_file: boot.csv
faults:
  - {at: 7s, action: kill_leader, for: 4s}
