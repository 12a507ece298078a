#!/usr/bin/env python3
"""AP6, GA3, BR1: a repeated call must not start a service that the plan has removed, refused or blocked, least of all without its dependency.

api is granted, and crashes before it is ready. A plan is applied, db exits, and api's supervisor calls again with the same ID.
The control applies an unrelated change.
"""
from gated_cases import *


def check_join(cluster, mode):
    cluster.start([build_gated_service("db", ["m1"], port=5432), build_gated_service("api", ["m2"], port=8000, depends_on=["db"]),
                   build_gated_service("queue", ["m3"], port=9000)], ("m1", "m2", "m3"))
    machine = cluster.machines["m2"]
    database = cluster.machines["m1"].start_task("db", "db-0", 5432)
    first_start = machine.start_pod("api", "api-0", machine.address, 8000, start_seconds=1000)
    prepare_until(lambda: cluster.list_events("api"), 60, "api has not started")
    kill_process(first_start)
    if mode == "removed":
        cluster.manifest["services"].remove(get_service(cluster, "api"))
    elif mode == "refused":
        get_service(cluster, "api")["depends_on"] = ["db", "queue"]
        get_service(cluster, "queue")["depends_on"] = ["api"]
    cluster.manifest["domains"][0]["budget_watts"] += 1
    apply_manifest(cluster, "--allow-refused")
    kill_process(database)
    prepare_until(lambda: cluster.look_up("db") == [], 30, "db is still listed")
    time.sleep(6)
    machine.start_pod("api", "api-0", machine.address, 8000)
    require(not poll_until(lambda: len(cluster.list_events("api")) > 1, 10), f"api ({mode}) was started again, 6 s after db had left discovery")
    return "the second call waits"


run_cases({mode: lambda cluster, mode=mode: check_join(cluster, mode) for mode in ("removed", "refused", "control")})
