#!/usr/bin/env python3
"""CE6, G9: a completed rotate-ca finish survives a power cut of the operator's host. Needs e2fsprogs and a loop device.

The same cut destroys the ledger, which is recovered from a directory of lumen init before the machines boot.
"""
import fcntl
import struct

from repair_cases import *

EXT4_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
LOOP_DEVICE_MAJOR = 7


def drop_unsynced_writes(image_path, mount_path):
    descriptor = os.open(mount_path, os.O_RDONLY)
    device = os.fstat(descriptor).st_dev
    if os.major(device) != LOOP_DEVICE_MAJOR or device == mount_path.parent.stat().st_dev:
        raise RuntimeError(f"{mount_path} is not the file system of {image_path}")
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_FLUSH)
    os.close(descriptor)
    run_system_command("umount", mount_path)
    run_system_command("mount", "-o", "loop", image_path, mount_path)


def check_retirement(cluster, is_synced):
    cluster.write_manifest([{"name": "db"}], MACHINE_NAMES)
    cluster.initialize()
    backup = shutil.copytree(get_node_directory(cluster, "ledger-1"), cluster.directory / "backup")
    cluster.restore_power()
    wait_until(lambda: cluster.run_lumen("doctor").returncode == 0, 90, "lumen doctor passes")
    image_path, mount_path = cluster.directory / "operator.img", cluster.directory / "operator-host"
    mount_path.mkdir()
    run_system_command("mkfs.ext4", "-q", image_path, "32M", stdout=subprocess.DEVNULL)
    run_system_command("mount", "-o", "loop,commit=60", image_path, mount_path)  # On a loaded host the command outlasts the default of 5 s.

    authority, user_directory = mount_path / "ca-2", cluster.directory / "alice-2"
    flags = ("--config", user_directory / "operator.yaml")
    run_checked(cluster, "certificate", "rotate-ca", "begin", "--ca", cluster.cluster_directory / "ca", "--output", authority, "--reason", "test")
    run_checked(cluster, "certificate", "issue", "user/alice", "--role", "operator", "--ca", authority, "--output", user_directory, "--reason", "test")
    run_checked(cluster, "certificate", "rotate-ca", "finish", "--ca", authority, "--reason", "test", *flags)
    if is_synced:
        run_system_command("sync", "--file-system", mount_path)
    drop_unsynced_writes(image_path, mount_path)
    cluster.cut_power()
    entries = sorted(os.listdir(authority))

    recover_ledger(cluster, [backup], authority=authority, flags=flags)
    for machine in cluster.machines.values():
        machine.boot()
    wait_until(lambda: list_unaccounted_machines(cluster, *flags) == [], 60, "every machine registers")
    time.sleep(3)
    endpoints = {"ledger-4": (NEW_NODES["ledger-4"], 7402), "m1": (cluster.machines["m1"].address, 7490)}
    accepting_hosts = [name for name, endpoint in endpoints.items() if call_api(cluster.cluster_directory / "operator", *endpoint, "/v1/host") == 200]
    require(not accepting_hosts and "former" not in entries, f"after the cut ca-2 holds {entries}, and {accepting_hosts} accept the retired CA's operator")
    return f"ca-2 holds {entries}, and the retired CA is refused"


run_cases({"trigger": lambda cluster: check_retirement(cluster, False), "control": lambda cluster: check_retirement(cluster, True)})
