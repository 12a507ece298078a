#!/usr/bin/env python3
"""UP3: the agent restarts after an upgrade, also if a file system of /etc/fstab was stopped earlier in this boot.

The host boots with the agent's unit of fef1084, which is the shipped one without ExecStartPre=. The upgrade replaces that unit.
trigger: `systemctl stop` of an unrelated mount has made local-fs.target inactive. control: the mount stays.
"""
from systemd_host import *

FORMER_UNIT_PATH = "/etc/systemd/system/lumen-agent.service.d/former.conf"


def check_restart(cluster, stops_mount):
    host = create_region(cluster, [{"name": "web", "port": 8000, "command": build_shell_command(), "probe": {"exec": ["true"]}}])
    host.add_disk("scratch", "/srv/scratch")
    host.write_file(FORMER_UNIT_PATH, "[Service]\nExecStartPre=\n")
    cluster.restore_power()
    cluster.wait_for_ready_count(1, 60)
    if stops_mount:
        host.run_shell("systemctl stop srv-scratch.mount")
    host.run_shell(f"rm {FORMER_UNIT_PATH}; systemctl daemon-reload; systemctl restart lumen-agent")
    time.sleep(25)
    require(cluster.look_up("web", wait="3s"), f"web runs and is not listed 25 s after the restart; lumen-agent.service is {host.get_unit_state('lumen-agent')}, "
                                               f"and local-fs.target is {host.get_unit_state('local-fs.target')}")
    require(len(cluster.list_events("web")) == 1, "web was started again")
    return "web is listed"


run_cases({"trigger": lambda cluster: check_restart(cluster, True), "control": lambda cluster: check_restart(cluster, False)})
