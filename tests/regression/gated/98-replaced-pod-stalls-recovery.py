#!/usr/bin/env python3
"""G5: a pod that its controller replaces during a recovery must not stall that recovery.

The pod of db becomes ready, and is then replaced by one with another name, as in a DaemonSet's rollout, an eviction or kubectl delete pod.
The runtime removes its network namespace. The machine of web, which depends on db, boots afterwards. Power is plentiful.
control: the new pod has the same name, as in a StatefulSet.
"""
from gated_cases import *

PROBE = {"http": "/ready", "port": 8080} | FAST_PROBE


def check_recovery(cluster, new_pod_name):
    services = [build_gated_service("db", ["m1"], probe=PROBE), build_gated_service("web", ["m2"], probe=PROBE, depends_on=["db"])]
    cluster.start(services, excluded_machines=["m2"], orchestrator=build_orchestrator(handover_after="5s"))
    machine = cluster.machines["m1"]
    pod = machine.start_pod("db", "db-aaaaa", "127.30.1.1", 8080, has_sandbox=True)
    prepare_ready_count(cluster, 1)
    kill_process(pod)
    if machine.start_process("sh", "-c", "umount -n /run/cni-db-aaaaa && rm /run/cni-db-aaaaa").wait(30) != 0:
        raise RuntimeError("cannot remove the network namespace of db-aaaaa")
    machine.start_pod("db", new_pod_name, "127.30.1.2", 8080, has_sandbox=True)
    time.sleep(3)
    cluster.machines["m2"].boot()
    cluster.machines["m2"].start_pod("web", "web-aaaaa", "127.30.2.1", 8080, has_sandbox=True)
    is_serving = poll_until(lambda: cluster.get_ready_count() == 2, int(os.environ.get("STALL_SECONDS", 30)), 2)
    require(is_serving, f"{len(cluster.list_events('web'))} starts of web; status: {' '.join(cluster.run_lumen('status').stdout.split())[:1200]}")
    return "the new pod and its dependent are ready"


run_cases({"trigger": lambda cluster: check_recovery(cluster, "db-bbbbb"), "control": lambda cluster: check_recovery(cluster, "db-aaaaa")})
