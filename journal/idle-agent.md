# What an idle agent costs

**Problem.** With every instance ready, 500 agents took 3 cores. The earlier figure of 0.10 to 0.15% of a core was for agents without probes.

Nearly all of the cost was waking up, not working. On a virtual machine one wake-up of a Go process costs 100 µs or more: the poller's thread, a second one that looks for work, and the runtime's monitor, which then polls every 20 µs while anything runs.
