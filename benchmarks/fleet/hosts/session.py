"""One boot of a host: starts its ledger node or its machines, samples them until it is stopped, and writes its results."""

import argparse
import collections
import lzma
import os
import re
import resource
import shutil
import struct
import subprocess
import threading
import time
import uuid
from datetime import datetime
from pathlib import Path

from common import RUN_DIRECTORY, Json, read_json, read_progress, write_json
from hosts.isolation import wait_for_stop
from hosts.lookup_sampler import LookupSampler
from hosts.node_monitor import NodeMonitor
from hosts.usage import sample_host, sum_cpu_seconds
from options import format_cpus

RECORD_BYTES = 32
SAMPLE_INTERVAL_SECONDS = 1
# With instant starts, machines boot as fast as their agents can load a large plan.
INSTANT_BOOT_CPU_SECONDS = 0.3
KEPT_LOG_COUNT, KEPT_LOG_BYTES = 5, 3_000_000
LOG_PATTERN = re.compile(r'(?:time=(\S+) )?level=(\w+) msg=("[^"]*"|\S+)')


def boot_member(arguments: argparse.Namespace, member: Json) -> None:
    boot_id_path = RUN_DIRECTORY / f"{member['name']}.boot_id"
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    directory = arguments.data / member["directory"]
    if "endpoint" in member:
        nice, command, environment = 0, ["server", directory], os.environ
    else:
        nice, command, environment = arguments.agent_nice, ["agent", directory, "--discovery-address", member["address"]], os.environ | {"GOMAXPROCS": "2"}
    with open(RUN_DIRECTORY / f"{member['name']}.log", "a") as log:
        subprocess.Popen(["taskset", "-c", format_cpus(arguments.cpus), arguments.bundle / "machine_init", boot_id_path, str(nice), arguments.bundle / "lumend", *command],
                         stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)


def boot_members(arguments: argparse.Namespace, members: list[Json], needs_pause: bool) -> None:
    """Notes each member's boot_time."""
    begin_time = arguments.epoch
    while needs_pause and read_progress(arguments.bundle).get("state") != "paused":
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        begin_time = time.time()
    for member in sorted(members, key=lambda member: member["boot_seconds"]):
        time.sleep(max(0, begin_time + member["boot_seconds"] - time.time()))
        boot_member(arguments, member)
        member["boot_time"] = time.time()


def summarize_logs(epoch: float) -> Json:
    message_counts, start_seconds = collections.Counter(), {}
    for path in RUN_DIRECTORY.glob("*.log"):
        for timestamp, level, message in LOG_PATTERN.findall(path.read_text(errors="replace")):
            message_counts[f"{level} {message}"] += 1
            if message == '"agent started"':
                start_seconds.setdefault(path.stem, round(datetime.fromisoformat(timestamp).timestamp() - epoch, 2))
    return {"message_counts": message_counts, "agent_start_seconds": start_seconds}


def write_results(output: Path, name: str, summary: Json, records: bytes) -> None:
    # Transposed bytes compress better.
    transposed = b"".join(records[offset:len(records) // RECORD_BYTES * RECORD_BYTES:RECORD_BYTES] for offset in range(RECORD_BYTES))
    (output / f"{name}.records.xz").write_bytes(lzma.compress(transposed, preset=1))
    largest_logs = sorted(RUN_DIRECTORY.glob("*.log"), key=lambda path: -path.stat().st_size)[:KEPT_LOG_COUNT]
    (output / f"{name}.log.xz").write_bytes(lzma.compress(b"".join(f"== {path.stem}\n".encode() + path.read_bytes()[-KEPT_LOG_BYTES:] for path in largest_logs), preset=1))
    write_json(output / f"{name}.summary.json.xz", summary)


def run_session(arguments: argparse.Namespace) -> None:
    """Must run through isolation.run_as_init, with the arguments of `host.py run`."""
    bundle, epoch = arguments.bundle, arguments.epoch
    settings, members = read_json(bundle / "settings.json"), read_json(bundle / f"hosts/{arguments.name}.json")
    has_used_disk, is_instant = (arguments.data / "used").exists(), settings["is_instant"] or arguments.instant
    with open(arguments.data / "used", "w") as marker:
        os.fsync(marker.fileno())
    for name in ("instance", "behaviors"):
        shutil.copy(bundle / name, RUN_DIRECTORY)
    (RUN_DIRECTORY / "records").touch()
    (RUN_DIRECTORY / "run").write_bytes(struct.pack("qqq", round(epoch * 1000), is_instant, os.nice(0)))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    if is_ledger := "endpoint" in members[0]:
        members[0]["boot_seconds"] = 0
        freeze_grant_count = arguments.kill_leader_share and arguments.kill_leader_share * settings["startable_count"]
        sampler = NodeMonitor(bundle, members[0]["endpoint"], epoch, has_used_disk, freeze_grant_count)
    else:
        for index, member in enumerate(members if is_instant else []):
            member["boot_seconds"] = index * INSTANT_BOOT_CPU_SECONDS / len(arguments.cpus)
        sampler = LookupSampler(epoch, members)
    threading.Thread(target=sampler.run, daemon=True).start()
    threading.Thread(target=boot_members, args=(arguments, members, settings["is_instant"] and not is_ledger), daemon=True).start()

    host_samples, is_stopped = [], wait_for_stop(epoch - time.time())
    while not is_stopped:
        host_samples.append(sample_host(arguments.cpus) | {"seconds": round(time.time() - epoch, 2)})
        is_stopped = wait_for_stop(SAMPLE_INTERVAL_SECONDS) or time.time() > epoch + arguments.timeout
    if not arguments.output:
        return
    records = (RUN_DIRECTORY / "records").read_bytes()
    summary = {"epoch": epoch, "end_seconds": time.time() - epoch, "has_used_disk": has_used_disk, "cpu_count": len(arguments.cpus),
               "boot_id": Path("/proc/sys/kernel/random/boot_id").read_text().strip(), "host_samples": host_samples}
    summary |= {"node_samples": list(sampler.samples), "freeze_seconds": sampler.freeze_seconds} if is_ledger else {"lookup_samples": list(sampler.samples)}
    summary |= {"cpu_seconds": sum_cpu_seconds()} | summarize_logs(epoch)
    write_results(arguments.output, arguments.name, summary, records)
