#!/usr/bin/env python3
"""CT4: a stop that is acknowledged after a machine has booted must hold, also if another machine reboots before it registers.

After a total power cut m2 has booted, and its agent starts late, as in ledger/05. m1 is the first machine to register.
After `lumen stop db`, m1 reboots once more. In the control it does not.
"""
from functools import partial

from ledger_cases import *


def check_stop(cluster, reboots_machine):
    cluster.start([{"name": "other"}, {"name": "db", "machines": ["m2"]}], list_machine_names(6))
    cluster.wait_for_ready_count(2)
    cluster.cut_power()
    cluster.restore_power(excluded_machines=list_machine_names(6)[1:])
    late_machines = list(cluster.machines.values())[1:]
    for machine in late_machines:
        machine.boot(start_agent=False)
    cluster.wait_for_ready_count(1)
    cluster.run_control("stop", "db")
    stop_seconds = read_clock()
    if reboots_machine:
        cluster.machines["m1"].cut_power()
        cluster.machines["m1"].boot()
        wait_until(lambda: cluster.list_events("other", since_seconds=stop_seconds), 30, "other did not restart on m1")
    for machine in late_machines:
        machine.start_agent()
    require(not poll_until(lambda: cluster.list_events("db", since_seconds=stop_seconds), 15), "db started without lumen start or a later boot of m2")
    return "db stayed stopped"


run_cases({"other_machine_reboots": partial(check_stop, reboots_machine=True), "control": partial(check_stop, reboots_machine=False)})
