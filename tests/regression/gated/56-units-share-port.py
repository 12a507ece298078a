#!/usr/bin/env python3
"""BR6: a gated unit that never listens must not be ready through the listener of another. It needs systemd and cgroup2.

trigger: db and cache declare one port, and only cache listens. control: db has another port.
"""
from systemd_cases import *


def check_units(cluster, db_port):
    server = "import socket, time; listener = socket.create_server(('127.25.1.1', 8000), backlog=4096); time.sleep(600)"
    write_units(cluster, {"db.service": "[Service]\nExecStart=/bin/sleep infinity\n", "cache.service": f'[Service]\nExecStart={sys.executable} -c "{server}"\n'})
    import_units(cluster, ["db", "cache"], 1000,
                 services=[{"name": name, "port": port, "probe": {"tcp": True}} for name, port in (("db", db_port), ("cache", 8000))])
    cluster.initialize()
    cluster.restore_power(excluded_machines=["m1"])
    with boot_systemd(cluster):
        prepare_until(cluster.get_ready_count, 60, "cache is not ready")
        time.sleep(5)
        require(cluster.get_ready_count() == 1, f"{cluster.get_ready_count()} instances are ready, and one listens")
    return "only cache is ready"


run_cases({"trigger": lambda cluster: check_units(cluster, 8000), "control": lambda cluster: check_units(cluster, 8001)})
