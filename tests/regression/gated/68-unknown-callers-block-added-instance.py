#!/usr/bin/env python3
"""GA4, G5: a moved task of a `replace: always` service gets an added instance, also behind 32 callers of unknown services. The control has 31."""
from gated_cases import *


def check_added_instance(cluster, unknown_count):
    cluster.start([build_gated_service("db", ["m1"], port=5432, replace="always")], ("m1", "m2", "m3"))
    machine = cluster.machines["m2"]
    for index in range(unknown_count):
        machine.start_process(cluster.binary, "wait", "new-workload", "--id", f"pod-{index}")
    prepare_until(lambda: (cluster.directory / "m2-scheduler.txt").read_text().count("waiting for a grant") >= unknown_count, 60, "the callers are not connected")
    machine.start_task("db", "db-0", 5432)
    require(poll_until(lambda: cluster.list_events("db"), 40), f"db has not started after 40 s; {cluster.get_explanation('db')[:300]}")
    return "db has started"


run_cases({"trigger": lambda cluster: check_added_instance(cluster, 32), "control": lambda cluster: check_added_instance(cluster, 31)})
