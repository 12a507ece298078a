#!/usr/bin/env python3
"""P2, P5: a pod in the host's network is identified by its cgroup. It needs cgroup2, and has the layout of the kubelet's systemd driver.

deleted: another program takes the port of a deleted pod, after a restart of the agent. agent_down: the pod calls and is deleted while no agent runs.
restarted: another program has the port while the pod has no process, and then while it has one. Its server then returns.
hung: the pod stops answering, and a plan removes its instance. replaced: a pod with another name takes its place during a recovery.
"""
import contextlib

from gated_cases import *

PORT = 8080


@contextlib.contextmanager
def mount_cgroups():
    """Creates an empty cgroup, which the machines see as their root."""
    mount_point = next(line.split()[1] for line in open("/proc/mounts") if line.split()[2] == "cgroup2")
    parent_descriptor = os.open(mount_point, os.O_DIRECTORY)
    name = os.path.basename(tempfile.mkdtemp(prefix="lumen-case-", dir=mount_point))
    run_system_command("mount", "-n", "--bind", f"{mount_point}/{name}", "/sys/fs/cgroup")
    root = Path(f"/proc/self/fd/{parent_descriptor}/{name}")
    try:
        yield
    finally:
        remove_cgroup(root)


def remove_cgroup(path):
    (path / "cgroup.kill").write_text("1")
    prepare_until(lambda: "populated 0" in (path / "cgroup.events").read_text(), 30, f"{path} still has processes")
    for directory, _, _ in os.walk(path, topdown=False):
        os.rmdir(directory)


class Pod:
    def __init__(self, machine, name):
        self.machine, uid = machine, str(uuid.uuid4())
        self.cgroup = Path(f"/sys/fs/cgroup/kubepods.slice/kubepods-burstable.slice/kubepods-burstable-pod{uid.replace('-', '_')}.slice")
        call = self.start_container("env", f"LUMEN_POD_UID={uid}", machine.cluster.binary, "wait", f"--id={name}", f"--port={PORT}", f"--address={machine.address}", "db")
        require(poll_until(lambda: call.poll() == 0, 60), f"{name} has no grant")
        self.start_server()

    def start_container(self, *command):
        cgroup = self.cgroup / f"cri-containerd-{uuid.uuid4().hex}.scope"
        cgroup.mkdir(parents=True)
        return self.machine.start_process("sh", "-c", 'echo 0 >"$0/cgroup.procs" && exec "$@"', cgroup, *command)

    def start_server(self):
        self.server = self.start_container(*self.machine.build_server_command("db", PORT))

    def delete(self):
        remove_cgroup(self.cgroup)


def start_region(cluster):
    cluster.start([build_gated_service("db", ["m1"], port=PORT, probe={"http": "/ready"} | FAST_PROBE), {"name": "other", "machines": ["m2"]}])
    pod = Pod(cluster.machines["m1"], "db-aaaaa")
    prepare_ready_count(cluster, 2)
    return pod.machine, pod


def require_absence(cluster, machine):
    prepare_until(lambda: is_listening(machine.address, PORT), 30, "the other program does not listen")
    wait_until(lambda: cluster.look_up("db", wait="1s") == [], 15, "db is still listed")
    require(not poll_until(lambda: cluster.look_up("db", wait="1s"), 6), "discovery lists db through the listener of another program")


def check_deleted(cluster, is_agent_down):
    machine, pod = start_region(cluster)
    hand_over(cluster)
    machine.kill_agent()
    pod.delete()
    if is_agent_down:
        Pod(machine, "db-bbbbb").delete()
    machine.start_server("unrelated", PORT)
    machine.start_agent()
    time.sleep(3)
    require_absence(cluster, machine)
    return "db is not listed"


def check_restarted(cluster):
    machine, pod = start_region(cluster)
    kill_process(pod.server)
    unrelated = machine.start_server("unrelated", PORT)
    require_absence(cluster, machine)
    pod.start_container("sleep", "1000")
    require_absence(cluster, machine)
    kill_process(unrelated)
    pod.start_server()
    wait_until(lambda: cluster.look_up("db"), 15, "the restarted pod is not listed")
    return "db is listed only through its own listener"


def check_hung(cluster):
    _, pod = start_region(cluster)
    hand_over(cluster)
    (pod.cgroup / "cgroup.freeze").write_text("1")
    prepare_ready_count(cluster, 1)
    cluster.manifest["services"].remove(get_service(cluster, "db"))
    apply_manifest(cluster, "--allow-removal")
    time.sleep(8)
    count_removed_grants = lambda: cluster.get_progress()["instances"].get("removed", 0)
    require(count_removed_grants() == 1, "the grant of the hung pod has closed")
    pod.delete()
    wait_until(lambda: count_removed_grants() == 0, 20, "the grant of the deleted pod stays open")
    return "the grant closed with the deletion"


def check_replaced(cluster):
    machine, pod = start_region(cluster)
    pod.delete()
    Pod(machine, "db-bbbbb")
    prepare_ready_count(cluster, 2)
    return "the second pod is ready"


run_cases({case_id: mount_cgroups()(function) for case_id, function in {
    "deleted": lambda cluster: check_deleted(cluster, False), "agent_down": lambda cluster: check_deleted(cluster, True),
    "restarted": check_restarted, "hung": check_hung, "replaced": check_replaced,
}.items()})
