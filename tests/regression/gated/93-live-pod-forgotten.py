#!/usr/bin/env python3
"""G5, HA1: in standby, a healthy pod that the plan declares must become ready again, or the next partial recovery stalls.

added: the recovery adds an instance for a moved pod, and the plan is then corrected. Later the pod's container restarts.
called-off: a planned outage is called off as in docs/handover.md. Later the pod's container restarts.
control: the plan is correct from the start, and the pod's container restarts.
agent-restart: the plan has the old and the new pod of a rollout, and then only the new one, which is still starting. The agent restarts.
rollout-control: the same without the restart.
"""
from gated_cases import *

PROBE = {"http": "/ready", "port": 8080, "timeout": "5s"} | FAST_PROBE


def start_standby(cluster, declared_name):
    cluster.start([build_gated_service("db", [declared_name], probe=PROBE, replace="always"), build_gated_service("api", ["m4"], port=8000, depends_on=["db"])],
                  ("m1", "m2", "m3", "m4"))
    pod = cluster.machines["m1"].start_pod("db", "db-aaaaa", "127.30.1.1", 8080, has_sandbox=True)
    cluster.machines["m4"].start_task("api", "api-0", 8000)
    prepare_until(lambda: cluster.look_up("api"), 60, "api is not listed")
    hand_over(cluster)
    return pod


def declare_machines(cluster, machine_names):
    get_service(cluster, "db")["machines"] = machine_names
    apply_manifest(cluster)
    time.sleep(2)


def check_recovery(cluster, pod_address):
    prepare_until(lambda: is_listening(pod_address, 8080), 60, "the pod of db does not listen")
    listed = poll_until(lambda: cluster.look_up("db"), 15)
    m3, m4 = cluster.machines["m3"], cluster.machines["m4"]
    for machine in (m3, m4):
        machine.cut_power()
    cut_seconds = read_clock()
    for machine in (m3, m4):
        machine.boot()
    m4.start_task("api", "api-0", 8000)
    has_started = bool(poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 25))
    require(listed and has_started, f"the pod of db is healthy; listed: {listed}; api has started: {has_started}; {cluster.get_explanation('db')[:200]}")
    return "db is listed, and api has started"


def check_probe_failure(cluster, variant):
    pod = start_standby(cluster, "m2" if variant == "added" else "m1")
    declare_machines(cluster, ["m1"])
    if variant == "called-off":
        cluster.run_control("stop", "region")
        time.sleep(5)
        hand_over(cluster, "--force")
    prepare_until(lambda: cluster.look_up("db"), 20, "db is not listed")
    kill_process(pod)
    prepare_until(lambda: cluster.look_up("db") == [], 30, "db is still listed")
    cluster.machines["m1"].start_server("db", 8080, "127.30.1.1")  # Kubernetes does not repeat the init container
    return check_recovery(cluster, "127.30.1.1")


def check_rollout(cluster, restarts_agent):
    old_pod = start_standby(cluster, "m1")
    m1 = cluster.machines["m1"]
    m1.start_pod("db", "db-bbbbb", "127.30.1.2", 8080, start_seconds=30, has_sandbox=True)
    declare_machines(cluster, ["m1", "m1"])
    declare_machines(cluster, ["m1"])
    if restarts_agent:
        m1.signal_agent(signal.SIGTERM)
        m1.agent_process.wait()
        m1.start_agent()
    time.sleep(3)
    kill_process(old_pod)
    m1.start_process("sh", "-c", "umount -n /run/cni-db-aaaaa && rm /run/cni-db-aaaaa").wait(30)  # as its runtime does at the deletion
    return check_recovery(cluster, "127.30.1.2")


run_cases({variant: lambda cluster, variant=variant: check_probe_failure(cluster, variant) for variant in ("added", "called-off", "control")}
          | {"agent-restart": lambda cluster: check_rollout(cluster, True), "rollout-control": lambda cluster: check_rollout(cluster, False)})
