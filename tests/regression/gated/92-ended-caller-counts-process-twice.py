#!/usr/bin/env python3
"""BR1, BR6: one process must not count as two ready instances through the record of a caller that has ended.

These are gated/08 and gated/87 after one rollout in standby, which leaves the agent with the ID of the former pod.
host-network: db has an added instance on m2. Its pod, which has the host's address, is replaced, and the plan is corrected.
exec-probe: the only worker is replaced, and the plan then declares a second one on its machine, which never starts.
In each a partial outage follows, and api must wait for min_ready 2. The controls omit the rollout.
"""
from gated_cases import *


def has_dependent_started(cluster, machines):
    for machine in machines:
        machine.cut_power()
    cut_seconds = read_clock()
    for machine in machines:
        machine.boot()
    cluster.machines["m4"].start_task("api", "api-0", 8000)
    has_started = bool(poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 15))
    if cluster.machines["m4"].is_gate_open():
        raise RuntimeError("the region has not armed")
    return has_started


def check_host_network(cluster, has_rollout):
    cluster.start([build_gated_service("db", ["m1", "m3"], port=5432, replace="always", min_ready=2),
                   build_gated_service("api", ["m4"], port=8000, depends_on=["db"])], ("m1", "m2", "m3", "m4"))
    m1, m2, _, m4 = cluster.machines.values()
    m1.start_pod("db", "db-aaaaa", m1.address, 5432)
    moved_pod = m2.start_pod("db", "db-bbbbb", m2.address, 5432)
    m4.start_task("api", "api-0", 8000)
    prepare_until(lambda: cluster.look_up("api"), 60, "api is not listed")
    hand_over(cluster)
    get_service(cluster, "db")["machines"] = ["m1", "m2"]
    apply_manifest(cluster)
    if has_rollout:
        kill_process(moved_pod)
        m2.start_pod("db", "db-ccccc", m2.address, 5432, start_seconds=2)
    time.sleep(30)
    listed = [instance["address"] for instance in cluster.look_up("db", wait="3s")]
    has_started = has_dependent_started(cluster, (m1, m4))
    require(len(listed) == 2 and not has_started, f"listed for two processes: {listed}; api started with one process of db: {has_started}")
    return "each process is listed once, and api waits"


def check_exec_probe(cluster, has_rollout):
    probe = {"exec": ["sh", "-c", f"kill -0 $(cat {cluster.directory}/worker.pid)"]} | FAST_PROBE
    cluster.start([build_gated_service("worker", ["m1"], probe=probe), build_gated_service("api", ["m4"], port=8000, depends_on=["worker"])],
                  ("m1", "m2", "m3", "m4"))
    m1, _, m3, m4 = cluster.machines.values()

    def start_worker(caller_id):
        return m1.start_process(cluster.binary, "wait", "worker", "--id", caller_id, "--", "sh", "-c", f"echo $$ >{cluster.directory}/worker.pid; exec sleep 1000")

    worker = start_worker("worker-a")
    m4.start_task("api", "api-0", 8000)
    prepare_ready_count(cluster, 2)
    hand_over(cluster)
    kill_process(worker)
    time.sleep(3)
    worker = start_worker("worker-a")  # this start has no grant
    time.sleep(3)
    if has_rollout:
        start_worker("worker-b")
        time.sleep(3)
        kill_process(worker)
    get_service(cluster, "worker").update(machines=["m1", "m1"], min_ready=2)
    apply_manifest(cluster)
    time.sleep(8)
    listed_count = len(cluster.look_up("worker", wait="3s"))
    has_started = has_dependent_started(cluster, (m3, m4))
    require(listed_count == 1 and not has_started, f"{listed_count} instances are listed for one process; api started despite min_ready 2: {has_started}")
    return "one worker is listed, and api waits"


run_cases({
    "host-network": lambda cluster: check_host_network(cluster, True), "host-network-control": lambda cluster: check_host_network(cluster, False),
    "exec-probe": lambda cluster: check_exec_probe(cluster, True), "exec-probe-control": lambda cluster: check_exec_probe(cluster, False),
})
