#!/usr/bin/env python3
"""OP3, CL7: at a host's shutdown, a file system stays mounted until the gated unit that writes to it has stopped.

The unit store has TimeoutStopSec=infinity and RequiresMountsFor=, and needs longer than its stop_timeout.
trigger: it depends on the gated unit auth. control: it has no dependency.
"""
from systemd_host import *

STORE_SCRIPT = "trap 'trap \"\" TERM; sleep 15; echo saved >/srv/store/saved; exit' TERM; while :; do sleep 0.1; done"
STORE_UNIT = "[Unit]\nRequiresMountsFor=/srv/store\n[Service]\nExecStart=/bin/sh /root/store.sh\nKillMode=mixed\nTimeoutStopSec=infinity\n"


def check_shutdown(cluster, dependencies):
    host = create_region(cluster, [{"name": "auth", "type": "gated", "command": None, "probe": {"exec": ["systemctl", "is-active", "auth"]}}, {
        "name": "store", "type": "gated", "command": None, "depends_on": dependencies, "stop_timeout": "10s",
        "probe": {"exec": ["systemctl", "is-active", "store"]}, "stop_command": ["systemctl", "stop", "store"],
    }])
    host.add_unit("auth.service", "[Service]\nExecStart=/bin/sleep infinity\n", "lumen-wait.conf")
    host.add_disk("store", "/srv/store")
    host.write_file("/root/store.sh", STORE_SCRIPT)
    host.add_unit("store.service", STORE_UNIT, "lumen-wait.conf")
    cluster.restore_power()
    cluster.wait_for_ready_count(2, 60)
    host.power_off(120)
    require(host.get_path("/disks/store/saved").exists(),
            f"the last write of store is not on its file system (under the mount point: {host.get_path('/srv/store/saved').exists()})")
    return "store saved its data before the unmount"


run_cases({"trigger": lambda cluster: check_shutdown(cluster, ["auth"]), "control": lambda cluster: check_shutdown(cluster, [])})
