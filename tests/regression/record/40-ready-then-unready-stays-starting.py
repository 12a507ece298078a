#!/usr/bin/env python3
"""An instance that was ready and fails its probes must restart after `unready_timeout` (CL6), and must release its start (MA2, G5).

The first process of `db` on m2 becomes ready and then fails its probes permanently; a second process is healthy.
In the trigger cases both changes happen while no report of m2 can commit. `api` needs `db`. `other` is unrelated, and needs m2's only start.
"""
from testbed import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 45))


def check_restart(region, fault):
    starts_path, ready_path = region.directory / "starts", region.directory / "ready"
    manifest = region.build_manifest(6, 5)
    manifest["machines"][1]["max_starts"] = 1
    manifest["services"] += [
        {"name": "db", "machines": ["m2"], "depends_on": [{"service": "web", "scope": "machine"}], "unready_timeout": "3s", "start_timeout": "30s",
         "command": ["sh", "-c", f"if test -e {starts_path}; then touch {ready_path}; fi; echo start >> {starts_path}; exec sleep 10000"],
         "start_estimate": "1s", "probe": {"exec": ["test", "-e", str(ready_path)], "interval": "1s", "timeout": "1s", "failure_threshold": 2}},
        {"name": "api", "machines": ["m3"], "depends_on": ["db"], "command": ["sleep", "10000"]}]
    region.initialize(manifest)
    region.power_on()
    wait_until(starts_path.exists, 20, "db does not start")
    manifest["services"].append({"name": "other", "machines": ["m2"], "command": ["sleep", "10000"]})
    region.apply_manifest(manifest)
    agent, majority = region.agents["m2"], list(region.nodes.values())[:3]
    if fault == "partition":
        region.set_partition("m2", [agent], [daemon for daemon in [*region.nodes.values(), *region.agents.values()] if daemon is not agent])
    elif fault == "quorum_loss":
        run_parallel(Daemon.kill, majority)
    time.sleep(12)  # the connections time out, so no socket buffer keeps the ready report
    ready_path.touch()
    time.sleep(2)
    ready_path.unlink()
    wait_until(lambda: "instance fails its probe" in agent.log_path.read_text(), 10, "db does not become ready and then unready")
    time.sleep(3)
    region.set_partition("m2")
    run_parallel(Daemon.start, majority)

    def list_missing_services():
        return [name for name in ("db", "api", "other") if not region.list_machines("m4", name)]
    poll_until(lambda: not list_missing_services(), TIMEOUT_SECONDS, 0.5)
    missing_services = list_missing_services()
    require(not missing_services, f"{TIMEOUT_SECONDS} s after the fault, db has had {len(starts_path.read_text().split())} start, and {missing_services} "
                                  f"are not ready. lumen explain db: {' '.join(region.run_lumen('explain', 'db').stdout.split())}")
    return "db has restarted, and api and other are ready"


run_cases({fault or "control": lambda region, fault=fault: check_restart(region, fault) for fault in ("partition", "quorum_loss", None)})
