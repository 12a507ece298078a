#!/usr/bin/env python3
"""G5, BR6: a pod that joins the grant of its namesake must be judged by the probe of its own revision.

A rollout of the StatefulSet db is stuck: revision b of db-0 has another probe, and never becomes ready. During a recovery,
the operator replaces that pod by one of revision a, which has the same name and passes the probe of the service.
control: the first pod has revision a too.
"""
from gated_cases import *


def check_rollback(cluster, first_revision):
    probe = {"http": "/ready", "port": 8080, "revisions": {"b": {"http": "/ready", "port": 9090}}}
    cluster.start([build_gated_service("db", ["m1"], probe=probe)])
    machine = cluster.machines["m1"]
    os.environ["LUMEN_REVISION"] = first_revision
    first_pod = machine.start_pod("db", "db-0", "127.30.1.1", 9090, start_seconds=1000)
    prepare_until(lambda: cluster.list_events("db"), 60, "the first pod has not started")
    kill_process(first_pod)
    os.environ["LUMEN_REVISION"] = "a"
    machine.start_pod("db", "db-0", "127.30.1.2", 8080)
    prepare_until(lambda: is_listening("127.30.1.2", 8080), 60, "the second pod has not started")
    require(poll_until(cluster.get_ready_count, 25), f"the healthy pod is not ready: {cluster.get_explanation('db/0')[:400]}")
    return "the second pod is ready"


run_cases({"trigger": lambda cluster: check_rollback(cluster, "b"), "control": lambda cluster: check_rollback(cluster, "a")})
