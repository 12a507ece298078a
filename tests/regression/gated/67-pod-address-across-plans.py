#!/usr/bin/env python3
"""AP6, DI1: in standby, a healthy instance must be listed after plan changes.

redeclared: a running pod's service is removed, an unrelated change adds an instance, and the service is declared again.
retyped: the pod is deleted, the service becomes external, and it runs at the machine's address.
The controls omit the unrelated change, and the earlier pod.
"""
from gated_cases import *


def start_standby(cluster):
    cluster.start([build_gated_service(name, ["m1"], port=port, probe={"tcp": True} | FAST_PROBE) for name, port in (("db", 5432), ("web", 8000), ("api", 8001))], ("m1", "m2", "m3"))
    prepare_until(lambda: cluster.get_progress().get("machines", {}).get("confirmed") == 3, 60, "machines are not confirmed")
    hand_over(cluster, "--force")


def start_pod(cluster):
    pod = cluster.machines["m1"].start_pod("db", "db-0", "127.25.9.1", 5432)
    prepare_until(lambda: cluster.look_up("db"), 30, "the pod is not listed")
    return pod


def require_listed(cluster):
    require(poll_until(lambda: cluster.look_up("db"), 30), f"db serves, and is not listed after 30 s; {cluster.get_explanation('db/0')[:400]}")
    return "db is listed"


def check_redeclared(cluster, adds_instance):
    start_standby(cluster)
    start_pod(cluster)
    database = cluster.manifest["services"].pop(0)
    apply_manifest(cluster)
    if adds_instance:
        get_service(cluster, "web")["machines"] = ["m1", "m2"]
        apply_manifest(cluster)
    cluster.manifest["services"].append(database)
    apply_manifest(cluster)
    return require_listed(cluster)


def check_retyped(cluster, had_pod):
    start_standby(cluster)
    if had_pod:
        kill_process(start_pod(cluster))
        prepare_until(lambda: cluster.look_up("db") == [], 30, "the pod is still listed")
    get_service(cluster, "db")["type"] = "external"
    apply_manifest(cluster)
    cluster.machines["m1"].start_server("db", 5432)
    return require_listed(cluster)


run_cases({
    "redeclared": lambda cluster: check_redeclared(cluster, True), "redeclared-control": lambda cluster: check_redeclared(cluster, False),
    "retyped": lambda cluster: check_retyped(cluster, True), "retyped-control": lambda cluster: check_retyped(cluster, False),
})
