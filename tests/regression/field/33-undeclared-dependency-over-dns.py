#!/usr/bin/env python3
"""app asks DNS for db, which it does not declare and which takes 10 s to start. Without an answer it gives up, and hangs.

The leader is killed meanwhile. Expected within 180 s: the edge is observed, and app is restarted once and becomes ready.
"""

import sys

sys.dont_write_bytecode = True
from harness import *

RESOLVE_SCRIPT = """def resolve_db():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.settimeout(3)
        client.sendto(b"\\0\\1\\1\\0\\0\\1\\0\\0\\0\\0\\0\\0\\2db\\7service\\5lumen\\0\\0\\1\\0\\1", (environment["LUMEN_DISCOVERY_URL"].partition("//")[2].partition(":")[0], 7453))
        try:
            answer_count = client.recv(512)[7]
        except TimeoutError:
            answer_count = 0
    return answer_count > 0 or time.sleep(1)
"""


def check_recovery(cluster, query_count):
    cluster.start([
        {"name": "db", "port": 9000, "machines": ["m2"], "start_estimate": "10s", "command": build_python_command("time.sleep(10); serve_http(open_listener())")},
        {"name": "app", "port": 9001, "start_estimate": "4s",
         "command": build_python_command(RESOLVE_SCRIPT + f"serve_http(open_listener()) if any(resolve_db() for _ in range({query_count})) else time.sleep(1000)")},
    ])
    prepare_until(lambda: cluster.list_events("app"), 40, "app/0 was not launched")
    start_seconds = read_clock()
    cluster.kill_node(cluster.wait_for_leader())
    cluster.wait_for_ready_count(2, 180)
    observed = [(edge["service"], edge["dependency"]) for edge in json.loads(cluster.run_lumen("dependencies", "--json").stdout)["observed"]]
    figure = f"ready after {read_clock() - start_seconds:.0f} s and {len(cluster.list_events('app'))} starts of app; observed {observed}"
    require(observed == [("app", "db")] and len(cluster.list_events("app")) == 2, figure)
    return figure


run_variants({"one-query": lambda cluster: check_recovery(cluster, 1), "two-queries": lambda cluster: check_recovery(cluster, 2)})
