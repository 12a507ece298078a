#!/usr/bin/env python3
"""HA3: after a reboot in standby the gate opens, also on a machine to which the normal scheduler has moved a service's only instance.

The normal scheduler moves db from m1 to m2, the operator applies that placement, and discovery lists it. Then m2 reboots.
external: db is external without a stop_command, and has exited on m1. dead: db is a daemon, and m1 has died.
control: db is a daemon, and has exited on m1.
"""
from gated_cases import *


def check_gate(cluster, variant):
    fields = {"type": "external", "command": ["true"]} if variant == "external" else {"command": build_python_command()}
    cluster.start([{"name": "db", "port": 5432, "probe": {"tcp": True} | FAST_PROBE} | fields, {"name": "other", "machines": ["m3"]}], [f"m{number}" for number in range(1, 7)])
    source, destination = cluster.machines["m1"], cluster.machines["m2"]
    server = source.start_server("db", 5432) if variant == "external" else None
    prepare_ready_count(cluster, 2)
    hand_over(cluster)
    if variant == "dead":
        source.cut_power()
    elif server:
        kill_process(server)
    else:
        source.start_process("sh", "-c", f"kill {cluster.list_events('db')[0]['pid']}").wait()
    destination.start_server("db", 5432)
    time.sleep(6)
    get_service(cluster, "db")["machines"] = ["m2"]
    apply_manifest(cluster, "--stop-removed")
    prepare_until(lambda: cluster.look_up("db", "m3"), 30, "db is not listed on m2")
    destination.cut_power()
    destination.boot()
    gate = destination.start_gate()
    is_open = poll_until(lambda: gate.poll() == 0, 40)
    advice = [line.strip() for line in cluster.run_lumen("status").stdout.splitlines() if "gate" in line]
    require(is_open, f"the gate of m2 is closed 40 s after its reboot; lumen status: {advice}")
    return "the gate is open"


run_cases({variant: lambda cluster, variant=variant: check_gate(cluster, variant) for variant in ("external", "dead", "control")})
