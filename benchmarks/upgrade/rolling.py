#!/usr/bin/env python3
"""Upgrades a cluster of real processes one by one, and checks that no instance restarts and that every lookup lists all instances.

Usage: rolling.py OLD_LUMEN NEW_LUMEN
NEW_LUMEN may be lumend.
"""
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

NODES = [f"node-{number}" for number in range(1, 6)]
MACHINES = {f"m{number}": f"127.97.1.{number}" for number in range(1, 7)}
# Each step runs for longer than the machine timeout and the staleness limit, so that a broken stream shows.
STEP_SECONDS = 6
old_lumen, new_lumen = sys.argv[1:]
directory = Path(tempfile.mkdtemp())
starts_path, cluster = directory / "starts", directory / "cluster"
processes, failures, lookup_counts = {}, [], []


def create_cluster():
    manifest = {
        "version": 1, "region": "upgrade", "domains": [{"name": "rack", "budget_watts": 1000}],
        "orchestrator": {"nodes": [{"name": name, "address": f"127.97.0.{index + 1}"} for index, name in enumerate(NODES)]},
        "machines": [{"name": name, "address": address, "domain": "rack"} for name, address in MACHINES.items()],
        "services": [{"name": "app", "machines": list(MACHINES), "command": ["sh", "-c", f"echo $$ >>{starts_path}; exec sleep 3600"]}],
    }
    (directory / "region.yaml").write_text(json.dumps(manifest))
    subprocess.run([old_lumen, "init", directory / "region.yaml", "--output", cluster], check=True, stdout=subprocess.DEVNULL)


def restart_process(name, lumen):
    if name in processes:
        processes[name].terminate()
        processes[name].wait()
    arguments = ["server", cluster / "nodes" / name] if name in NODES else ["agent", cluster / "machines" / name, "--discovery-address", MACHINES[name]]
    with open(directory / f"{name}.log", "a") as log:
        processes[name] = subprocess.Popen([lumen, *arguments], stderr=log)


def find_leader():
    status = subprocess.run([old_lumen, "status", "--json", "--config", cluster / "operator.yaml"], stdout=subprocess.PIPE, check=False)
    return json.loads(status.stdout)["leader"]


def count_ready(address):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}:7480/v1/services/app", timeout=30) as response:
        return json.load(response)["ready_count"]


def look_up_continuously(address):
    while True:
        try:
            lookup_counts.append(count_ready(address))
        except urllib.error.HTTPError as error:
            failures.append(f"lookup at {address}: {error}")
        except OSError:
            pass  # this agent is restarting
        time.sleep(0.05)


def upgrade_cluster():
    leader = find_leader()
    # An old node exits at the first entry of a new leader, so the leader is the last node.
    for name in [node for node in NODES if node != leader] + [leader, *MACHINES]:
        restart_process(name, new_lumen)
        time.sleep(STEP_SECONDS)
        failures.extend(f"{other} exited after the upgrade of {name}" for other, process in processes.items() if process.poll() is not None)


def stop_cluster():
    children = [Path(f"/proc/{process.pid}/task").glob("*/children") for process in processes.values() if process.poll() is None]
    pids = {int(pid) for paths in children for path in paths for pid in path.read_text().split()}
    for process in processes.values():
        process.kill()
    for pid in pids | set(map(int, starts_path.read_text().split())):
        os.kill(pid, signal.SIGKILL)


create_cluster()
try:
    for host in [*NODES, *MACHINES]:
        restart_process(host, old_lumen)
    time.sleep(2 * STEP_SECONDS)
    for machine_address in MACHINES.values():
        threading.Thread(target=look_up_continuously, args=(machine_address,), daemon=True).start()
    upgrade_cluster()
    start_count, incomplete_count = len(starts_path.read_text().split()), sum(count != len(MACHINES) for count in lookup_counts)
    print(f"{start_count} starts of {len(MACHINES)} instances; {len(lookup_counts)} answers, {incomplete_count} incomplete; failures: {failures}; logs in {directory}")
    is_correct = start_count == len(MACHINES) and lookup_counts and incomplete_count == 0 and not failures
finally:
    stop_cluster()
sys.exit(not is_correct)
