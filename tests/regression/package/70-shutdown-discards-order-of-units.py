#!/usr/bin/env python3
"""OP3: at a host's shutdown, the unit db stops only after the unit api, which has Requires= and After= on it, has saved its data.

A gated unit with an edge to the gated unit disk is stopped by `lumen shutdown`, which makes systemd ignore its order.
plain-dependent: db is gated, and the plan lacks api. plain-dependency: api is gated, and the plan lacks db.
slow: both are gated. api has TimeoutStopSec=infinity, and needs longer than its stop_timeout.
The controls have no edge to disk.
"""
from functools import partial

from systemd_host import *

DB_SCRIPT = "touch /run/db-up; trap 'rm /run/db-up; exit' TERM; while :; do sleep 0.1; done"
API_SCRIPT = "trap 'sleep {}; test -e /run/db-up && echo saved >/root/result || echo lost >/root/result; exit' TERM; while :; do sleep 0.1; done"


def build_gated_unit(name, dependencies):
    return {"name": name, "type": "gated", "command": None, "depends_on": dependencies, "stop_timeout": "10s",
            "probe": {"exec": ["systemctl", "is-active", name]}, "stop_command": ["systemctl", "stop", name]}


def check_order(dependencies_by_service, save_seconds, cluster):
    services = [build_gated_unit(name, dependencies) for name, dependencies in ({"disk": []} | dependencies_by_service).items()]
    host = create_region(cluster, services)
    host.add_unit("disk.service", "[Service]\nExecStart=/bin/sleep infinity\n", "lumen-wait.conf")
    for name, dependency, script in [("db", "disk", DB_SCRIPT), ("api", "db", API_SCRIPT.format(save_seconds))]:
        host.write_file(f"/root/{name}.sh", script)
        host.add_unit(f"{name}.service", f"[Unit]\nRequires={dependency}.service\nAfter={dependency}.service\n"
                                         f"[Service]\nExecStart=/bin/sh /root/{name}.sh\nKillMode=mixed\nTimeoutStopSec=infinity\n",
                      "lumen-wait.conf" if name in dependencies_by_service else None)
    # The end of this unit's stop makes systemd examine the waiting stop job of db again.
    host.add_unit("exporter.service", "[Unit]\nAfter=db.service\n[Service]\nExecStart=/bin/sleep infinity\nExecStop=/bin/sleep 2\n")
    cluster.restore_power()
    cluster.wait_for_ready_count(len(services), 60)
    wait_until(lambda: host.get_unit_state("api") == "active", 20, "api is not active")
    time.sleep(2)
    host.power_off(120)
    require(host.get_path("/root/result").read_text().strip() == "saved", "db had exited when api made its last write")
    return "api saved its data before db stopped"


run_cases({
    "plain-dependent": partial(check_order, {"db": ["disk"]}, 6),
    "plain-dependency": partial(check_order, {"api": ["disk"]}, 6),
    "slow": partial(check_order, {"db": ["disk"], "api": ["db"]}, 15),
    "dependent-control": partial(check_order, {"db": []}, 6),
    "dependency-control": partial(check_order, {"api": []}, 6),
})
