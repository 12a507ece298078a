#!/usr/bin/env python3
"""MA7: web starts after its soft_timeout while its soft dependency metrics does not fit the budget.

trigger: the edge is imported from After=. control: the base file declares it.
"""
from systemd_host import *

SERVICE_SECTION = "[Service]\nExecStart=/bin/sleep infinity\n"


def check_start(cluster, order):
    units = {"web.service": f"[Unit]\n{order}\n{SERVICE_SECTION}", "metrics.service": SERVICE_SECTION}
    cluster.write_manifest([], service_defaults={"machines": ["m1"]})
    cluster.manifest["services"] = [{"name": "web", "soft_timeout": "3s", "depends_on": [] if order else [{"service": "metrics", "kind": "soft"}]},
                                    {"name": "metrics", "start_watts": 1000, "run_watts": 1000}]
    cluster.save_manifest()
    import_units(cluster, units)
    cluster.initialize()
    host = SystemdHost(cluster)
    for name, text in units.items():
        host.add_unit(name, text, "lumen-wait.conf")
    cluster.restore_power(excluded_machines=["m1"])
    cluster.wait_for_leader()
    cluster.run_control("budget", "set", "site", "500")
    host.boot()
    wait_until(lambda: host.get_unit_state("web") == "active", 45, "web has not started")
    return "web is active"


run_cases({"trigger": lambda cluster: check_start(cluster, "After=metrics.service"), "control": lambda cluster: check_start(cluster, "")})
