#!/usr/bin/env python3
"""Times the commands and API routes on a generated region, and prints CSV. The exit status is 1 if any has failed.

  offline   the commands that need no cluster, except those of the next part
  simulate  simulate, and the commands that read its records
  drill     the cluster commands on a drill with all agents: reads and apply at its peak, the others near its end
  nodes     the cluster commands on real ledger nodes and --agents agent processes; the other machines stay dark
  status    of the previous part, only status, explain and the routes that need a diagnosis

A route that changes something is timed through its command.
"""
import argparse
import contextlib
import csv
import itertools
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile

from measurement import (EVENT_SECONDS_PER_INSTANCE, FILE_SECONDS, HANDSHAKE_SECONDS, PARSE_BYTES_PER_SECOND, SCAN_SECONDS_PER_INSTANCE, Timer,
                         send_request, wait_until)

BENCHMARKS = pathlib.Path(__file__).resolve().parent.parent
MANIFEST, SCENARIO, REASON, CA = "region/region.yaml", "--scenario region/scenario.yaml", "--reason benchmark", "--ca cluster/ca"
CREDENTIALS = "cluster/operator"
FILES_PER_MACHINE = 8
PEAK_READY_RATIO, FINAL_READY_RATIO = 0.4, 0.95
DIAGNOSIS_CACHE_SECONDS = 2.5


def compute_parse_seconds(*patterns):
    return sum(path.stat().st_size for pattern in patterns for path in pathlib.Path().glob(pattern)) / PARSE_BYTES_PER_SECOND


def write_region():
    timer.run_command(f"generate --output region {generate_flags}")
    manifest, boot = pathlib.Path(MANIFEST), pathlib.Path("region/boot.csv")
    manifest.write_text(re.sub(r"(?m)^  - name: .*\n", r"\g<0>    command: [/bin/true]\n", manifest.read_text()))
    machines = [(row["name"], row["address"], row["domain"]) for row in csv.DictReader(open("region/machines.csv"))]
    boot.write_text(re.sub(rf"(?m)^{machines[-1][0]},.*", f"{machines[-1][0]},never", boot.read_text()))  # for fence and move
    return len(machines), machines[:options.agents], machines[-1][0]


def time_offline_commands():
    for name in ("version", "--help", "completion bash"):
        timer.time_command(name, 0.001, repeats=3)
    timer.time_command("generate", compute_parse_seconds("region/*"), f"--output generated {generate_flags}")
    timer.time_command("check", manifest_seconds, MANIFEST, target="5 s at full size", repeats=3)
    subprocess.run([BENCHMARKS / "commands/write_imports.py", "region", "imports"], check=True)
    for source, path in (("kubernetes", "pods.json"), ("backstage", "catalog.yaml --placement imports/pods.json"), ("systemd", "units"), ("compose", "compose.yaml")):
        paths = [word + suffix for word in f"imports/{path}".split() for suffix in ("", "/*")]
        timer.time_command(f"import {source}", compute_parse_seconds(*paths), f"imports/{path} --output imports/{source}")


def time_simulation_commands():
    timer.time_command("simulate", event_seconds, f"{MANIFEST} {SCENARIO}", target="60 s and 4 GiB at full size")
    timer.time_command("simulate (with records)", event_seconds, f"{MANIFEST} {SCENARIO} --history history --trace trace.csv")
    timer.time_command("verify (history)", event_seconds, f"{MANIFEST} history")
    timer.time_command("verify (trace)", event_seconds + compute_parse_seconds("trace.csv"), f"{MANIFEST} trace.csv {SCENARIO}")
    timer.time_command("report (history)", event_seconds, f"{MANIFEST} history {SCENARIO}")


@contextlib.contextmanager
def start_process(arguments):
    with open("processes.log", "a") as log, subprocess.Popen([options.lumen, *arguments.split()], stdout=sys.stderr, stderr=log) as process:
        try:
            yield process.pid
        finally:
            process.terminate()


def read_status():
    return json.loads(subprocess.run([options.lumen, "status", "--json"], capture_output=True).stdout or "{}")


def wait_for_progress(condition, interval_seconds=2):
    """Returns the first status whose progress meets condition."""
    return wait_until(lambda: (status := read_status()).get("progress") and condition(status["progress"]) and status, interval_seconds=interval_seconds)


def start_drill(processes):
    pid = processes.enter_context(start_process(f"drill {MANIFEST} {SCENARIO} --services inline --speed {options.speed} --empty-ledger --keep --dir cluster --json"))
    wait_for_progress(lambda progress: progress["instances"]["ready"] >= PEAK_READY_RATIO * instance_count)
    children = [child for path in pathlib.Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    timer.node_pids = [child for child in children if "\0node\0" in pathlib.Path(f"/proc/{child}/cmdline").read_text()]


def start_hosts(processes):
    def start_nodes():
        timer.node_pids = [processes.enter_context(start_process(f"server {path} --record records/{path.name}")) for path in pathlib.Path("cluster/nodes").iterdir()]
        wait_for_progress(bool, interval_seconds=0.05)
        return None, ""

    def start_agent(name, address):
        timer.agent_pids.append(processes.enter_context(start_process(f"agent cluster/machines/{name} --discovery-address {address}")))
        wait_until(lambda: send_request(f"{address}:7480", f"/v1/services/{services[0]}")[0] == 200)
        return None, ""

    timer.time_command("init", manifest_seconds + machine_count * FILES_PER_MACHINE * FILE_SECONDS, f"{MANIFEST} --output cluster")
    timer.time_action("server (until a status)", event_seconds / 3, start_nodes)
    timer.time_action("agent (until an answer)", scan_seconds, lambda: start_agent(*machines[0][:2]), target="64 MiB at full size")
    for name, address, _ in machines[1:]:
        start_agent(name, address)
    for (_, address, _), service in itertools.product(machines, services[::len(services) // 200 + 1]):
        send_request(f"{address}:7480", f"/v1/services/{service}")
    if options.part == "nodes":
        timer.time_command("merge", manifest_seconds, f"{MANIFEST} {' '.join(map(str, pathlib.Path('records').iterdir()))} --output merged")


def time_plan_changes():
    moved = "moved/region.yaml --allow-refused"
    timer.time_command("apply (1% moved)", manifest_seconds + instance_count / 100 * HANDSHAKE_SECONDS / os.cpu_count(), f"{moved} --stop-removed {REASON}",
                       target="grants pause under 1 s")
    timer.time_command("apply --dry-run", manifest_seconds, f"{MANIFEST} --allow-refused")


def run_status():
    usage, failure = timer.run_command("status --json")
    return usage, failure or ("" if json.load(open("stdout")).get("progress") else "no current data")


def find_leader():
    status, cluster = wait_for_progress(bool), json.load(open(f"cluster/machines/{machines[0][0]}/cluster.json"))
    return next(node["operator_endpoint"] for node in cluster["nodes"] if node["name"] == status["leader"])


def time_diagnoses():
    """Each call waits until the leader has dropped its cached diagnosis."""
    machine, _, domain = machines[0]
    uncached = {"target": "1 s", "delay_seconds": DIAGNOSIS_CACHE_SECONDS}
    timer.time_action("status", scan_seconds, run_status, repeats=3, **uncached)
    for kind, target in (
            ("region", "region"), ("domain", f"domain/{domain}"), ("site", "domain/site"), ("machine", f"machine/{machine}"),
            ("service", services[-1]), ("instance", f"{services[0]}/{local_index}")):
        timer.time_command(f"explain ({kind})", scan_seconds, target, **uncached)
    leader = find_leader()
    for path in ("/v1/status", "/v1/explain?target=region", "/v1/critical-path", "/metrics"):
        timer.time_request(f"GET {path}", scan_seconds, leader, path, CREDENTIALS, **uncached)


def time_reads():
    machine, instance = machines[0][0], f"{services[0]}/{local_index}"
    time_diagnoses()
    for name in ("dependencies", "events", "member list", "certificate list", "plans"):
        timer.time_command(name, HANDSHAKE_SECONDS, repeats=3)

    leader = find_leader()
    timer.time_request("GET /", HANDSHAKE_SECONDS, leader, "/", CREDENTIALS, target="dashboard in 2 s")
    for path in ("/-/healthy", "/-/ready", *(f"/v1/{route}" for route in (
            "host", "host/certificate", "search?q=end", "cycles", "dependencies", "timeline", "recording", "events", "certificates", "certificates/hosts", "plans", "members"))):
        timer.time_request(f"GET {path}", HANDSHAKE_SECONDS, leader, path, CREDENTIALS)
    segment = json.loads(send_request(leader, "/v1/recording", CREDENTIALS)[1])["segments"][0]
    timer.time_request("GET /v1/recording/NAME", HANDSHAKE_SECONDS + segment["bytes"] / PARSE_BYTES_PER_SECOND, leader, f"/v1/recording/{segment['name']}", CREDENTIALS)
    timer.time_request("GET /v1/instances/NAME", 2 * HANDSHAKE_SECONDS, leader, f"/v1/instances/{instance}", CREDENTIALS)
    if options.part == "nodes":  # a drill's inline instances have no output
        timer.time_request("GET /v1/instances/NAME/logs", 2 * HANDSHAKE_SECONDS, leader, f"/v1/instances/{instance}/logs", CREDENTIALS)
        timer.time_command("logs", 2 * HANDSHAKE_SECONDS, instance, repeats=3)
    hosts = json.loads(send_request(leader, "/v1/certificates/hosts", CREDENTIALS)[1])["hosts"]
    agent = next(host["endpoint"] for host in hosts if host["holder"] == f"machine/{machine}")  # a drill may map its address
    for path in ("/-/healthy", "/-/ready", "/metrics", "/v1/host", "/v1/host/certificate", "/v1/membership"):
        timer.time_request(f"GET {path} (agent)", HANDSHAKE_SECONDS, agent, path, CREDENTIALS)
    timer.time_request("GET /v1/services/NAME (discovery)", 50e-6, agent.split(":")[0] + ":7480", f"/v1/services/{services[0]}", target="2 ms")


def time_changes():
    machine, _, domain = machines[0]
    survey_seconds = HANDSHAKE_SECONDS * (1 + (machine_count if options.part == "drill" else len(machines)) / os.cpu_count())
    timer.time_command("doctor", scan_seconds + survey_seconds, repeats=3)
    timer.time_command("report (cluster)", event_seconds)
    if options.part == "nodes":  # it is refused once the dependency is ready
        edges = re.findall(r"name: (\S+)\n.*\n    depends_on: .*\{service: (\S+), kind: soft", pathlib.Path(MANIFEST).read_text()[-100_000:])
        timer.time_command("waive", HANDSHAKE_SECONDS, f"{' '.join(edges[-1])} {REASON}")
    for name, arguments in (
            ("pause", ""), ("resume", ""), ("budget set", f"{domain} 10000000"), ("retry (region)", "region"),
            ("stop (service)", services[-1]), ("start (service)", services[-1]), ("fence", dark_machine)):
        timer.time_command(name, HANDSHAKE_SECONDS, f"{arguments} {REASON}")
    timer.time_command("rollback", scan_seconds, f"1 --stop-removed {REASON}")
    timer.time_command("move", HANDSHAKE_SECONDS, f"{dark_instance} {machine} --port 24999 {REASON}")
    timer.time_command("provision", HANDSHAKE_SECONDS, f"{dark_machine} {CA} --output provisioned")
    timer.time_command("certificate issue", HANDSHAKE_SECONDS, f"user/viewer {CA} --output viewer {REASON}")
    timer.time_command("certificate revoke", survey_seconds, f"user/viewer {REASON}")
    timer.time_command("stop --dry-run (region)", scan_seconds, "region")
    timer.time_command("stop (region)", scan_seconds, f"region {REASON}")
    timer.time_command("start (region)", scan_seconds, f"region {REASON}")
    timer.time_command("handover", scan_seconds, f"--force {REASON}")
    if options.part == "nodes":  # the machines of a drill have other boot IDs than this host
        timer.time_command("gate", 0.001, f"cluster/machines/{machine}")
    timer.time_command("arm", HANDSHAKE_SECONDS, REASON)
    timer.time_command("certificate rotate", survey_seconds, f"machine/{machine} {CA} {REASON}")
    timer.time_command("member add", survey_seconds, f"added=127.0.9.9 {CA} --output added")
    timer.time_command("member remove", survey_seconds, "added")
    timer.time_command("certificate rotate-ca begin", survey_seconds, f"{CA} --output new-ca {REASON}")
    timer.run_command(f"certificate issue user/rotated --role operator --ca new-ca --output rotated {REASON}")
    timer.time_command("certificate rotate-ca finish", 2 * survey_seconds, f"--config rotated/operator.yaml --ca new-ca --force {REASON}")


def time_status_commands():
    with contextlib.ExitStack() as processes:
        start_hosts(processes)
        time_diagnoses()


def time_cluster_commands():
    subprocess.run([BENCHMARKS / "operator/move_placements.py", "region", "moved"], check=True)
    with contextlib.ExitStack() as processes:
        (start_drill if options.part == "drill" else start_hosts)(processes)
        time_plan_changes()
        time_reads()
        if options.part == "drill":
            wait_for_progress(lambda progress: progress["instances"]["ready"] >= FINAL_READY_RATIO * instance_count)
        time_changes()
    timer.node_pids, timer.agent_pids = [], []
    nodes = [str(path) for path in pathlib.Path("cluster/nodes").iterdir()]
    timer.time_command("report (directories)", event_seconds, " ".join(nodes))
    timer.time_command("recover", event_seconds / 3, f"a=127.0.9.1 b=127.0.9.2 c=127.0.9.3 --from {' --from '.join(nodes)} "
                       f"--config rotated/operator.yaml --ca new-ca --confirm mixed-{options.seed} --output recovered")


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("lumen", type=os.path.abspath)
parts = {"offline": time_offline_commands, "simulate": time_simulation_commands, "drill": time_cluster_commands, "nodes": time_cluster_commands,
         "status": time_status_commands}
parser.add_argument("part", choices=parts)
parser.add_argument("--scale", type=float, default=0.005, help="relative to the full region (default: %(default)s)")
parser.add_argument("--seed", type=int, default=401)
parser.add_argument("--speed", type=float, default=5, help="of the drill (default: %(default)s)")
parser.add_argument("--agents", type=int, default=16, help="(default: %(default)s)")
parser.add_argument("--timeout", type=float, default=900, help="seconds after which a command is killed (default: %(default)s)")
parser.add_argument("--dir", help="a new directory that keeps the files and logs (default: a temporary one)")
options = parser.parse_args()

with tempfile.TemporaryDirectory() as temporary_directory:
    os.makedirs(options.dir or temporary_directory, exist_ok=not options.dir)
    os.chdir(options.dir or temporary_directory)
    os.environ["LUMEN_CONFIG"] = "cluster/operator.yaml"
    timer, generate_flags = Timer(options.lumen, options.timeout), f"--scale {options.scale} --seed {options.seed} --hard-cycles 0"
    machine_count, machines, dark_machine = write_region()
    services, instance_count, local_index = [], 0, None
    for service, rows in itertools.groupby(itertools.islice(csv.reader(open("region/instances.csv")), 1, None), lambda row: row[0]):
        services.append(service)
        for index, (_, machine, _) in enumerate(rows):
            instance_count += 1
            if machine == dark_machine:
                dark_instance = f"{service}/{index}"
            elif machine == machines[0][0] and local_index is None:  # the first service is on every machine
                local_index = index
    manifest_seconds = compute_parse_seconds(MANIFEST, "region/machines.csv", "region/instances.csv")
    scan_seconds, event_seconds = HANDSHAKE_SECONDS + instance_count * SCAN_SECONDS_PER_INSTANCE, instance_count * EVENT_SECONDS_PER_INSTANCE
    parts[options.part]()
sys.exit(timer.failure_count > 0)
