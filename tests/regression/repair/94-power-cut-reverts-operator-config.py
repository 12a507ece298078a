#!/usr/bin/env python3
"""LR6: the operator.yaml that a completed lumen recover has written survives a power cut. Needs e2fsprogs and a loop device."""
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


def check_config(cluster, is_synced):
    cluster.start([{"name": "db"}], MACHINE_NAMES)
    cluster.wait_for_ready_count(1, 90)
    image_path, mount_path = cluster.directory / "operator.img", cluster.directory / "operator-host"
    shutil.copytree(cluster.cluster_directory / "operator", mount_path / "operator")
    shutil.copy(cluster.cluster_directory / "operator.yaml", mount_path)
    run_system_command("mkfs.ext4", "-q", "-d", mount_path, image_path, "32M", stdout=subprocess.DEVNULL)
    run_system_command("mount", "-o", "loop", image_path, mount_path)
    flags = ("--config", mount_path / "operator.yaml")

    recover_ledger(cluster, flags=flags)
    if is_synced:
        run_system_command("sync", "--file-system", mount_path)
    drop_unsynced_writes(image_path, mount_path)
    reboot_machine(cluster.machines["m1"])
    wait_until(lambda: len(cluster.list_events("db")) == 2, 60, "the new ledger grants db")
    require(poll_until(lambda: read_json(cluster, "status", *flags).get("leader"), 15),
            f"the new ledger works, but lumen status says: {' '.join(cluster.run_lumen('status', *flags).stdout.split())[:260]}")
    return "lumen status reaches the new ledger"


run_cases({"trigger": lambda cluster: check_config(cluster, False), "control": lambda cluster: check_config(cluster, True)})
