#!/usr/bin/env python3
"""CT4, AP9: `lumen start` ends a stop order completely, also if a plan changed the port while the instance was exiting.

api is stopped, and takes 6 s to exit. A plan changes its port during that time, or in the controls after it. api is started again.
Then a plan removes api, and the next declares it again with the first port.
"""
from functools import partial

from cases import *

DB = {"name": "db"}
API = {"name": "api", "machines": ["m2"], "port": 5000, "probe": {"running": "1s"}, "stop_timeout": "2m",
       "command": build_shell_command("trap 'trap \"\" TERM; record_event signal; sleep 6; record_event exit; exit' TERM; while :; do sleep 0.1; done")}


def apply_services(cluster, services):
    cluster.write_manifest(services)
    cluster.run_control("apply", cluster.manifest_path, "--stop-removed", "--allow-removal")


def check_restart(cluster, start_target, is_exiting):
    cluster.start([DB, API])
    cluster.wait_for_ready_count(2, 60)
    cluster.run_control("stop", "api")
    wait_until(lambda: cluster.list_events("api", "signal" if is_exiting else "exit"), 30, "api did not stop")
    time.sleep(1)
    apply_services(cluster, [DB, API | {"port": 5001}])
    wait_until(lambda: cluster.list_events("api", "exit"), 30, "api did not exit")
    time.sleep(1)
    cluster.run_control("start", start_target)
    cluster.wait_for_ready_count(2)
    apply_services(cluster, [DB])
    wait_until(lambda: len(cluster.list_events("api", "exit")) == 2, 30, "the removed api did not exit")
    time.sleep(1)
    apply_services(cluster, [DB, API])
    require(poll_until(lambda: len(cluster.list_events("api")) == 3, 15), f"api is down 15 s after its declaration: {cluster.get_explanation('api')}")
    return "api started"


run_cases({prefix + name: partial(check_restart, start_target=target, is_exiting=not prefix)
           for prefix in ("", "control_") for name, target in (("service", "api"), ("instance", "api/0"))})
