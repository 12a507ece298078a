# The full region on a real fleet

**The questions that one host cannot answer.** One host holds 2,000 real machines. It cannot show how 40,000 real agents recover from the disks of a power cut, with the full plan, deltas of 2.1M records and 320 relay groups on a real network.
Nor can it show the launch rate that the ledger and the feed sustain when 640 cores launch at once, or a failover at that rate.
