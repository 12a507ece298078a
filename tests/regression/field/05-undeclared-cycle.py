#!/usr/bin/env python3
"""auth looks up config until that is ready, and does not declare it. config declares auth, so the true edges form a cycle.

Expected within 180 s, which is after auth is overdue and before soft_timeout: if config's edge is hard, lumen dependencies names
the cycle as suspected, and an unrelated service is ready. If it is soft, it is waived and all services are ready.
Control: auth declares config, so the soft edge is broken.
"""

import sys

sys.dont_write_bytecode = True
from harness import *

TIMEOUT_SECONDS, SERVICE_COUNT = 180, 3


def start_region(cluster, edge_kind, auth_dependencies=()):
    cluster.start([
        {"name": "auth", "port": 9000, "depends_on": list(auth_dependencies),
         "command": build_python_command(LOOKUP_SCRIPT + "look_up_endpoint('config'); serve_http(open_listener())")},
        {"name": "config", "port": 9001, "depends_on": [{"service": "auth", "kind": edge_kind}], "machines": ["m2"], "command": build_python_command()},
        {"name": "unrelated"},
    ])
    prepare_until(lambda: cluster.list_events("auth"), 40, "auth/0 was not launched")


def has_suspected_cycle(cluster):
    cycles = json.loads(cluster.run_lumen("dependencies", "--json").stdout or "{}").get("suspected_cycles") or []
    return any(set(cycle) == {"auth", "config"} for cycle in cycles)


def check_hard_edge(cluster):
    start_region(cluster, "hard")
    start_seconds = read_clock()
    is_named = poll_until(lambda: has_suspected_cycle(cluster) and cluster.get_ready_count() == 1, TIMEOUT_SECONDS, 2)
    require(is_named, f"0 suspected cycles after {TIMEOUT_SECONDS} s; lumen dependencies exits {cluster.run_lumen('dependencies').returncode}; "
            f"lumen explain auth: {cluster.get_explanation('auth').partition(' $ ')[0]}")
    return f"the cycle was named after {read_clock() - start_seconds:.0f} s"


def check_soft_edge(cluster, auth_dependencies=()):
    start_region(cluster, "soft", auth_dependencies)
    start_seconds = read_clock()
    cluster.wait_for_ready_count(SERVICE_COUNT, TIMEOUT_SECONDS)
    return f"{SERVICE_COUNT} instances ready after {read_clock() - start_seconds:.0f} s"


run_variants({"hard-edge": check_hard_edge, "soft-edge": check_soft_edge, "control-declared": lambda cluster: check_soft_edge(cluster, ["config"])})
