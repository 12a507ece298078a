"""The scenarios. Each is a function run_NAME(cluster, random_source), which injects faults and states what must recover."""

from scenarios import evictions, hangs, joins, links, lost_machines, mixes, plan_changes, standby, starts

SCENARIOS = {name.removeprefix("run_"): function
             for module in (mixes, standby, lost_machines, links, plan_changes, evictions, joins, hangs, starts)
             for name, function in vars(module).items() if name.startswith("run_")}
