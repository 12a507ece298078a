#!/usr/bin/env python3
"""BR1, GA1: no command of a gated unit runs before its grant, also if its waiting lumen wait is ended. It needs systemd and cgroup2.

api waits for db, which never starts. api has an ExecStartPre= of its own, such as a migration.
KILL, TERM: the waiting process gets that signal, as from the OOM killer or `systemctl kill`. control: no signal.
repeated: three successive waiting processes get SIGKILL.
"""
from systemd_cases import *


def check_unit(cluster, signal_name, signal_count=1):
    service_section = "[Service]\nRestart=always\nExecStart=/bin/sleep infinity\n"
    write_units(cluster, {"db.service": f"{service_section}ExecStartPre=/bin/sleep infinity\n",
                          "api.service": f"{service_section}ExecStartPre=/bin/echo migration\n"})
    import_units(cluster, ["db", "api"], 1000, services=[{"name": "api", "depends_on": ["db"]}])
    cluster.initialize()
    cluster.restore_power(excluded_machines=["m1"])
    with boot_systemd(cluster) as run_systemctl:
        prepare_until(lambda: run_systemctl("show", "--value", "-p", "SubState", "db", "api").split() == ["start-pre", "condition"], 60, "api does not wait")
        for _ in range(signal_count):
            if signal_name:
                run_systemctl("kill", f"--signal={signal_name}", "api")
            time.sleep(5)
        migration = next(line for line in run_systemctl("show", "-p", "ExecStartPre", "api").splitlines() if "migration" in line)
        require("pid=0" in migration, f"the ExecStartPre= of api has run, with {cluster.get_ready_count()} instances ready: {migration[-60:]}")
    return "no command of api has run"


run_cases({signal_name or "control": lambda cluster, signal_name=signal_name: check_unit(cluster, signal_name) for signal_name in ("KILL", "TERM", None)}
          | {"repeated": lambda cluster: check_unit(cluster, "KILL", 3)})
