#!/usr/bin/env python3
"""G5, IN13: a gated unit whose probe goes through the listener of another unit must become ready. It needs systemd and cgroup2.

app has no port, as php-fpm behind nginx, and its probe names the port of proxy. control: proxy does not declare that port.
"""
from systemd_cases import *


def check_units(cluster, proxy_fields):
    write_units(cluster, {"app.service": "[Service]\nExecStart=/bin/sleep infinity\n",
                          "proxy.service": f"[Service]\nExecStart={sys.executable} {cluster.directory}/server.py {cluster.event_path} proxy m1 127.25.1.1 8000 0\n"})
    (cluster.directory / "server.py").write_text(SERVER_SCRIPT.replace("open(event_path", "open(os.devnull"))
    import_units(cluster, ["app", "proxy"], 1000,
                 services=[{"name": "app", "probe": {"http": "/ping", "port": 8000}}, {"name": "proxy"} | proxy_fields])
    cluster.initialize()
    cluster.restore_power(excluded_machines=["m1"])
    with boot_systemd(cluster):
        prepare_until(lambda: cluster.get_ready_count() and is_listening("127.25.1.1", 8000), 60, "proxy is not ready")
        require(poll_until(lambda: cluster.get_ready_count() == 2, 20), f"app is not ready: {cluster.get_explanation('app/0')[:500]}")
    return "both units are ready"


run_cases({"trigger": lambda cluster: check_units(cluster, {"port": 8000}), "control": lambda cluster: check_units(cluster, {})})
