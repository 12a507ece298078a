#!/usr/bin/env python3
"""A machine dies while its instance holds the max_dependent_load of db in a warmup.

Expected: the other instance starts once that machine has been silent for 30 s.
"""

import sys

sys.dont_write_bytecode = True
from harness import *


def check_dead_machine(cluster):
    api = {"name": "api", "depends_on": ["db"], "warmup": "20s", "machines": ["m2", "m3"]}
    cluster.start([{"name": "db", "max_dependent_load": 1}, api], machine_names=("m1", "m2", "m3"))
    cluster.wait_for_ready_count(2)
    cluster.machines[cluster.list_events("api")[0]["machine"]].cut_power()
    cut_seconds = read_clock()
    starts = poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 70)
    require(starts, f"no start within 70 s: {cluster.get_explanation('api')}")
    return f"the other instance started after {starts[0]['seconds'] - cut_seconds:.0f} s"


run_variants({"dead-machine": check_dead_machine})
