#!/usr/bin/env python3
"""AP1, G5: a plan that declares a gated task where it runs must keep that task ready.

db is declared on m1, and its scheduler runs it on m2, so the recovery adds an instance there. The operator then
applies the true placement. Afterwards api, a hard dependent, calls. The control applies an unrelated change.
"""
from gated_cases import *


def check_moved_task(cluster, declared_names, corrected_names, *flags):
    cluster.start([build_gated_service("db", declared_names, port=5432, replace="always", min_ready=len(declared_names)),
                   build_gated_service("api", ["m4"], port=8000, depends_on=["db"])], ("m1", "m2", "m3", "m4"))
    tasks = [cluster.machines[name].start_task("db", f"db-{name}", 5432) for name in ["m2", *declared_names[1:]]]
    prepare_until(lambda: len(cluster.look_up("db") or []) == len(tasks), 60, "db is not listed")
    get_service(cluster, "db")["machines"] = corrected_names
    cluster.manifest["domains"][0]["budget_watts"] += 1
    apply_manifest(cluster, *flags)
    time.sleep(5)
    cluster.machines["m4"].start_task("api", "api-0", 8000)
    has_started = bool(poll_until(lambda: cluster.list_events("api"), 30))
    listed = [instance["machine"] for instance in cluster.look_up("db", wait="3s")]
    live_count = sum(task.poll() is None for task in tasks)
    require(has_started and len(listed) == live_count == len(tasks),
            f"{live_count} of {len(tasks)} db tasks run; listed: {listed}; api has started: {has_started}; {cluster.get_explanation('db')[:500]}")
    return "db stays listed, and api starts"


run_cases({
    "only-instance": lambda cluster: check_moved_task(cluster, ["m1"], ["m2"]),
    "two-instances": lambda cluster: check_moved_task(cluster, ["m1", "m3"], ["m2", "m3"]),
    "stop-removed": lambda cluster: check_moved_task(cluster, ["m1", "m3"], ["m2", "m3"], "--stop-removed"),
    "control": lambda cluster: check_moved_task(cluster, ["m1", "m3"], ["m1", "m3"], "--stop-removed"),
})
