#!/usr/bin/env python3
"""OP3: at a host's shutdown, db gets SIGTERM only after its local hard dependent api has exited, which takes 8 s.

external-*: that service is a unit from `lumen import systemd --external`. slow-*: the unit api has a stop_timeout of 2 s.
script: db is an external unit with a port, and its commands are scripts.
udp: likewise, with a UDP port and a unit of another name. namesake: likewise, without a port.
container: db is a stand-in for a container, which ends with docker.service.
contradiction: the gated unit api is ordered to stop after lumen-shutdown.service, which must then not wait for it forever.
"""
from functools import partial

from systemd_host import *

SCRIPTS = {
    "db": "trap 'echo db >>/root/order; exit' TERM; while :; do sleep 0.5; done",
    "api": "trap 'sleep 8; echo api >>/root/order; exit' TERM; while :; do sleep 0.5; done",
}
LISTENERS = {
    "script": "perl -MIO::Socket -e '$l = IO::Socket::INET->new(LocalPort => 5000, Listen => 9); 1 while $l->accept' & ",
    "udp": "perl -MIO::Socket -e '$l = IO::Socket::INET->new(LocalPort => 5000, Proto => q(udp)); sleep' & ",
    "namesake": "",
}


def format_unit(name):
    return f"[Service]\nExecStart=/bin/sh /root/{name}.sh\nKillMode=mixed\n"


def build_service(name, kind):
    script = {"type": "external", "command": ["sh", "/root/control.sh", "start"], "stop_command": ["sh", "/root/control.sh", "stop"]}
    return {"name": name, "machines": ["m1"], "depends_on": ["db"] if name == "api" else []} | {
        "daemon": {"command": ["sh", f"/root/{name}.sh"]},
        "external": {"stop_timeout": "2s"},
        "gated": {"type": "gated", "probe": {"exec": ["systemctl", "is-active", name]}, "stop_timeout": "2s"},
        "script": script | {"port": 5000, "probe": {"tcp": True}},
        "udp": script | {"port": 5000, "probe": {"running": "2s"}},
        "namesake": script | {"probe": {"running": "2s"}},
        "container": {"type": "external", "probe": {"running": "1s"}, "stop_command": ["docker", "stop", name]},
    }[kind]


def check_order(db_kind, api_kind, cluster, api_settings="", expected_order=("api", "db")):
    kinds = {"db": db_kind, "api": api_kind}
    cluster.write_manifest([])
    cluster.manifest["services"] = [build_service(name, kind) for name, kind in kinds.items()]
    cluster.save_manifest()
    if external_units := {f"{name}.service": format_unit(name) for name, kind in kinds.items() if kind == "external"}:
        import_units(cluster, external_units, "--external")
    cluster.initialize()
    host = SystemdHost(cluster)
    for name, kind in kinds.items():
        host.write_file(f"/root/{name}.sh", SCRIPTS[name])
        if kind == "external":
            host.write_file(f"/etc/systemd/system/{name}.service", format_unit(name))
        elif kind == "gated":
            host.add_unit(f"{name}.service", format_unit(name) + api_settings, "lumen-wait.conf")
        elif kind in LISTENERS:
            unit = "store" if kind == "udp" else name
            host.write_file(f"/root/{name}.sh", LISTENERS[kind] + SCRIPTS[name])
            host.write_file(f"/etc/systemd/system/{unit}.service", format_unit(name))
            host.write_file("/root/control.sh", f"exec systemctl $1 {unit}")
        elif kind == "container":
            host.add_unit("docker.service", format_unit(name))
    cluster.restore_power()
    cluster.wait_for_ready_count(2, 90)
    host.power_off()
    order = tuple(host.get_path("/root/order").read_text().split())
    require(order == expected_order, f"the exit order is {order}, expected {expected_order}")
    return f"the exit order is {order}"


run_cases({
    "external-dependency": partial(check_order, "external", "daemon"),
    "script": partial(check_order, "script", "daemon"),
    "udp": partial(check_order, "udp", "daemon"),
    "namesake": partial(check_order, "namesake", "daemon"),
    "container": partial(check_order, "container", "daemon"),
    "slow-external": partial(check_order, "external", "external"),
    "slow-gated": partial(check_order, "daemon", "gated"),
    "contradiction": partial(check_order, "daemon", "gated", api_settings="[Unit]\nBefore=lumen-shutdown.service\n", expected_order=("db", "api")),
})
