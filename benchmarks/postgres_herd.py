#!/usr/bin/env python3
"""Starts 60 real clients behind one PostgreSQL server on one core, with no declared limit, and prints one CSV row per run.

Each client needs one query of about 0.3 s of CPU time, and repeats it after a timeout of 5 s. So about 15 can start together, and
of 60 none ever does. All also depend on an idle Redis server. It needs root, PostgreSQL, Redis, and $LUMEN and $LUMEND.

Clients:  cancelling      statement_timeout ends a query. The server's probe passes throughout.
          abandoning      The client closes its connection, and the query goes on. Those fill max_connections, which the probe also needs.
          one-service     As cancelling, but the clients are one service instead of 20.
Modes:    on              The defaults.
          failover        The leader is killed when a quarter of the clients is ready, and stays down.
          early-failover  The same at the first preemption.
          off             Without windows.
          limit           Without windows, and with max_dependent_starts: 6. This is the reference.
"""

import argparse
import functools
import itertools
import os
import pathlib
import sys
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "tests/regression/field"))
import harness

CLIENT_COUNT, QUERY_TIMEOUT_SECONDS, TRUE_LIMIT = 60, 5, 6
MACHINE_NAMES = ["m1", "m2", "m3", "m4"]
CLIENT_KINDS, MODES = ["cancelling", "abandoning", "one-service"], ["on", "failover", "early-failover", "off", "limit"]
COLUMNS = ["clients", "mode", "ready_count", "seconds", "launch_count", "failed_query_count"]
POSTGRES_SCRIPT = """PATH=$(printf '%s\\n' /usr/lib/postgresql/*/bin | sort -V | tail -1):$PATH
if [ ! -d cluster ]; then
  initdb --no-sync --auth trust cluster
  echo 'CREATE TABLE products AS SELECT id, md5(id::text) AS name FROM generate_series(1, 200000) AS id' | postgres --single -D cluster postgres
  echo 'host all all 127.0.0.0/8 trust' >cluster/pg_hba.conf
fi
eval "$0"
exec postgres -D cluster -h "$LUMEN_ADDRESS" -p "$LUMEN_PORT" -k '' -c dynamic_shared_memory_type=mmap -c max_parallel_workers_per_gather=0
"""
CLIENT_SCRIPT = harness.LOOKUP_SCRIPT + """import subprocess
def load_catalog():
    address, port = look_up_endpoint("postgres")
    query = "SELECT left(md5(name), 2), count(DISTINCT name) FROM products GROUP BY 1"
    command = [*PREFIX, "psql", "-X", "-c", query, f"host={address} port={port} user=postgres connect_timeout=5 options=-cstatement_timeout={STATEMENT_TIMEOUT}"]
    return subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0
while not load_catalog():
    record_event("failure")
    time.sleep(1)
serve_http(open_listener())
"""


def build_services(client_kind: str, mode: str, confinement: str) -> list[dict[str, Any]]:
    is_abandoning = client_kind == "abandoning"
    prefix, statement_timeout = (["timeout", "--foreground", str(QUERY_TIMEOUT_SECONDS)], "0") if is_abandoning else ([], f"{QUERY_TIMEOUT_SECONDS}s")
    client = {"depends_on": ["postgres", "redis"], "start_estimate": "3s",
              "command": harness.build_python_command(f"PREFIX, STATEMENT_TIMEOUT = {prefix!r}, {statement_timeout!r}\n{CLIENT_SCRIPT}")}
    placements = [{"machine": MACHINE_NAMES[1 + index % 3], "port": 9000 + index} for index in range(CLIENT_COUNT)]
    size = CLIENT_COUNT if client_kind == "one-service" else 3
    probe = ["psql", "-X", "-c", "SELECT 1"] if is_abandoning else ["pg_isready"]
    return [
        {"name": "postgres", "port": 5432, "user": "postgres", "start_estimate": "5s", "command": ["sh", "-ec", POSTGRES_SCRIPT, confinement],
         "probe": {"exec": [*probe, "-U", "postgres", "-h", "${LUMEN_ADDRESS}", "-p", "${LUMEN_PORT}"], "timeout": "5s"},
         "max_dependent_starts": TRUE_LIMIT if mode == "limit" else 0},
        {"name": "redis", "port": 6379, "command": ["redis-server", "--save", "", "--bind", "${LUMEN_ADDRESS}"]},
        *(client | {"name": f"shop-{first // size}", "machines": placements[first:first + size]} for first in range(0, CLIENT_COUNT, size)),
    ]


def run_herd(arguments: argparse.Namespace, client_kind: str, mode: str, confinement: str, cluster: Any) -> list[Any]:
    """The seconds count from the first launch of a client."""
    cluster.start(build_services(client_kind, mode, confinement), MACHINE_NAMES, excluded_machines=MACHINE_NAMES)
    for directory in (harness.SCRATCH, cluster.cluster_directory, cluster.cluster_directory / "machines"):
        directory.chmod(0o711)  # for the user postgres
    cluster.wait_for_leader()
    if mode in ("off", "limit"):
        cluster.run_control("inference", "disable", "windows")
    for machine in cluster.machines.values():
        machine.boot()
    if not (launches := harness.poll_until(cluster.list_events, 60)):
        raise RuntimeError(f"no client was launched: {cluster.get_explanation('shop-0')}")
    start_seconds = launches[0]["seconds"]

    def count_ready_clients() -> int:
        return sum(harness.is_listening(f"127.25.1.{2 + index % 3}", 9000 + index) for index in range(CLIENT_COUNT))

    def wait_for_clients(count: int) -> bool:
        return bool(harness.poll_until(lambda: count_ready_clients() >= count, start_seconds + arguments.timeout - harness.read_clock(), 1))

    def wait_for_preemption() -> bool:
        return bool(harness.poll_until(lambda: "overload" in cluster.run_lumen("events").stdout, arguments.timeout))

    if mode == "failover" and wait_for_clients(CLIENT_COUNT // 4) or mode == "early-failover" and wait_for_preemption():
        cluster.kill_node(cluster.wait_for_leader())
    is_ready = wait_for_clients(CLIENT_COUNT) and harness.poll_until(lambda: cluster.get_ready_count() == CLIENT_COUNT + 2, 30)
    seconds = round(harness.read_clock() - start_seconds) if is_ready else ""
    if arguments.verbose:
        print(f"{client_kind} {mode}:", cluster.run_lumen("status").stdout, cluster.run_lumen("events").stdout, sep="\n", file=sys.stderr)
    return [client_kind, mode, count_ready_clients(), seconds, len(cluster.list_events()), len(cluster.list_events(event="failure"))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--clients", nargs="+", choices=CLIENT_KINDS, default=CLIENT_KINDS)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES)
    parser.add_argument("--confine", nargs="+", default=[f"taskset -cp {max(os.sched_getaffinity(0))} $$"], metavar="COMMAND",
                        help="for each concurrent run, a shell command by which the user postgres limits itself to one core. "
                             "On a busy host, join a cgroup with that quota: 'echo $$ >CGROUP/cgroup.procs'")
    parser.add_argument("--timeout", type=int, default=300, help="seconds of each run")
    parser.add_argument("--verbose", action="store_true", help="print lumen status and lumen events after each run")
    arguments = parser.parse_args()
    print(*COLUMNS, sep=",", flush=True)
    runs = itertools.product(arguments.clients, arguments.modes)
    while batch := list(zip(arguments.confine, runs)):
        variants = {"-".join(run): functools.partial(run_herd, arguments, *run, confinement) for confinement, run in batch}
        for variant_id, (verdict, row) in harness.collect_results(variants, arguments.timeout + 200).items():
            if verdict != "pass":
                sys.exit(f"{variant_id}: {row}")
            print(*row, sep=",", flush=True)


if __name__ == "__main__":
    main()
