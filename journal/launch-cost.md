# The cost of a launch

## Problem

A launch took 11 to 13 ms of CPU time. In a recovery of 40,000 real agents, bursts of launches starved the heartbeats. `BenchmarkLaunch` measures it beside a bare `vfork` and `execve`.
