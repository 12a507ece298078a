#!/usr/bin/env python3
"""BR2, BR6: behind an open gate, the agent must tell a deleted pod from one that fails its probe.

Each pod calls from a mounted network namespace, as under containerd or CRI-O, and its deletion removes that mount.
deleted: a pod that never calls gets the address of the deleted pod of db, after a restart of the agent. control: it gets another.
deleted_spare: it gets the address of a deleted surplus pod, and db then dies.
recovered: the pod of db fails while a surplus pod passes. That one is then deleted, and the first recovers.
hung: the pod of db stops answering, and a plan removes its instance. Its grant must last until its deletion.
"""
from gated_cases import *

PORT = 8080


class Pod:
    def __init__(self, machine, number):
        self.machine, self.address, self.mount_path = machine, f"127.30.1.{number}", f"/run/cni-{number}"
        self.run_script(f"touch {self.mount_path} && unshare --net={self.mount_path} {machine.cluster.binary} wait --id=db-{number} --address={self.address} db")
        self.start_server()

    def run_script(self, script):
        if self.machine.start_process("sh", "-c", script).wait(90) != 0:
            raise RuntimeError(f"failed: {script}")

    def start_server(self):
        self.server = self.machine.start_server("db", PORT, self.address)

    def remove_sandbox(self):
        self.run_script(f"umount -n {self.mount_path} && rm {self.mount_path}")

    def delete(self):
        kill_process(self.server)
        self.remove_sandbox()


def start_region(cluster):
    cluster.start([build_gated_service("db", ["m1"], probe={"http": "/ready", "port": PORT} | FAST_PROBE), build_gated_service("web", ["m2"])])
    pod = Pod(cluster.machines["m1"], 1)
    cluster.machines["m2"].start_task("web", "web-1", 26000)
    prepare_ready_count(cluster, 2)
    hand_over(cluster)
    return pod.machine, pod


def check_deleted(cluster, other_address):
    machine, pod = start_region(cluster)
    machine.kill_agent()
    machine.start_agent()
    time.sleep(3)
    if other_address == "127.30.1.2":
        spare = Pod(machine, 2)
        time.sleep(3)
        spare.delete()
    pod.delete()
    machine.start_server("unrelated", PORT, other_address)
    time.sleep(10)
    require(not cluster.look_up("db", wait="3s"), "discovery lists db, which has no process")
    return "db is not listed"


def check_recovered(cluster):
    machine, pod = start_region(cluster)
    surplus = Pod(machine, 2)
    kill_process(pod.server)
    time.sleep(6)
    surplus.delete()
    prepare_ready_count(cluster, 1)
    pod.start_server()
    require(poll_until(lambda: cluster.look_up("db"), 15), "the recovered pod of db is not listed")
    return "db is listed"


def check_hung(cluster):
    _, pod = start_region(cluster)
    for pid in list_child_pids(pod.server.pid):
        os.kill(pid, signal.SIGSTOP)
    prepare_ready_count(cluster, 1)
    cluster.manifest["services"].remove(get_service(cluster, "db"))
    apply_manifest(cluster, "--allow-removal")
    time.sleep(8)
    count_removed_grants = lambda: cluster.get_progress()["instances"].get("removed", 0)
    require(count_removed_grants() == 1, "the grant of the hung pod has closed")
    pod.server.send_signal(signal.SIGCONT)  # nsenter has stopped with its child
    pod.delete()
    require(poll_until(lambda: count_removed_grants() == 0, 20), "the grant of the deleted pod stays open")
    return "the grant closed with the deletion"


run_cases({
    "deleted": lambda cluster: check_deleted(cluster, "127.30.1.1"), "deleted_spare": lambda cluster: check_deleted(cluster, "127.30.1.2"),
    "recovered": check_recovered, "hung": check_hung, "control": lambda cluster: check_deleted(cluster, "127.30.1.9"),
})
