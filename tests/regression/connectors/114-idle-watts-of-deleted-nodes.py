#!/usr/bin/env python3
"""P2: a sync frees the idle_watts of a deleted node once that is silent, and only then.

silent-later: the node falls silent after its deletion, and Kubernetes changes no further. silent-first: it is silent before.
outage: it falls silent after most of the others, which proves nothing.
keep: the sync has --keep-idle-watts. third-release: the sync is of b72c9077, and the nodes and agents are upgraded under it.
"""
from functools import partial

from kubernetes_cases import *

IDLE_WATTS, NODE_COUNT = 100, 8


def wait_for_charged_count(cluster, expected_count):
    def get_draw():
        return next((domain["draw_watts"] for domain in cluster.get_progress().get("domains", []) if domain["name"] == "site"), None)

    require(poll_until(lambda: get_draw() == expected_count * IDLE_WATTS, 30), f"the draw is {get_draw()} W, expected {expected_count * IDLE_WATTS} W")


def is_reported_by_doctor(cluster):
    return any(check["name"] == "removed_machines" and check["result"] == "failed" for check in json.loads(cluster.run_lumen("doctor", "--json").stdout)["checks"])


def check_deletion(cluster, is_silent_first=False, keeps_watts=False, is_upgraded=False, has_outage=False):
    present_binary = cluster.binary
    if is_upgraded:
        subprocess.run(["bash", "-o", "pipefail", "-c", 'git -C "$LUMEN_SOURCE" archive b72c9077 | tar -x && go build -o release ./cmd/lumen'], cwd=cluster.directory, check=True)
        cluster.binary = str(cluster.directory / "release")
    kubernetes = Kubernetes(cluster, zones=["site"] * NODE_COUNT)
    kubernetes.create_pod("web", "m1")
    kubernetes.start_lumen(machine_defaults={"idle_watts": IDLE_WATTS})
    kubernetes.start_sync("1s", *["--keep-idle-watts"] * keeps_watts)
    kubernetes.wait_until_current()
    if is_upgraded:
        restart_with_binary(cluster, present_binary)
    deleted = cluster.machines[f"m{NODE_COUNT}"]
    if is_silent_first:
        deleted.cut_power()
        wait_until(lambda: cluster.get_progress().get("machines", {}).get("confirmed") == NODE_COUNT - 1, 60, f"{deleted.name} is suspended")
    version = kubernetes.get_plan_status()["version"]
    kubernetes.send_request("DELETE", f"/api/v1/nodes/{deleted.name}")
    wait_until(lambda: kubernetes.get_plan_status().get("version", 0) > version, 60, "the sync removes the machine")
    if not is_silent_first:
        kubernetes.wait_for_report()
        wait_for_charged_count(cluster, NODE_COUNT)
        if has_outage:
            for number in range(NODE_COUNT // 2, NODE_COUNT):
                cluster.machines[f"m{number}"].kill_agent()
            wait_until(lambda: kubernetes.get_sync_status().get("state") == "deferred", 60, "the sync is deferred")
        deleted.cut_power()
    if keeps_watts or has_outage:
        wait_until(lambda: is_reported_by_doctor(cluster), 60, "lumen doctor reports the silent machine")
    kubernetes.wait_for_report()
    if has_outage:
        wait_for_charged_count(cluster, NODE_COUNT)
        return "the deleted node stays charged"
    wait_for_charged_count(cluster, NODE_COUNT if keeps_watts else NODE_COUNT - 1)
    require(keeps_watts or not is_reported_by_doctor(cluster), "the check removed_machines fails")
    if not is_silent_first:
        deleted.boot()
        wait_for_charged_count(cluster, NODE_COUNT)
    kubernetes.wait_until_current()
    return "the draw follows the deleted node"


run_cases({
    "silent-later": check_deletion, "silent-first": partial(check_deletion, is_silent_first=True),
    "outage": partial(check_deletion, has_outage=True), "keep": partial(check_deletion, keeps_watts=True), "third-release": partial(check_deletion, is_upgraded=True),
})
