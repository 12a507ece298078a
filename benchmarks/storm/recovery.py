#!/usr/bin/env python3
"""Runs an inline drill of a generated region while other traffic fills the leader's link, and then those of all active relays.

A machine loses power in the middle of each phase. Each direction of a link is one FIFO queue of 50 ms, which ignores
the priority of packets. Prints one JSON object. Needs root, ip, ss and tc.
"""
import argparse
import collections
import csv
import http.client
import json
import re
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from links import connect_flows, enter_namespace, run_command, start_flows

# In seconds of the clock after time 0 of the scenario.
FIRST_PHASE_START, PHASE_SECONDS, DEATH_OFFSET, PREPARATION_SECONDS = 45, 40, 20, 3
DISCOVERY_PORT, OBSERVER_COUNT, MAX_LISTING_SECONDS = 7480, 8, 9
PEER_ADDRESS, PACKET_BYTES, QUEUE_SECONDS = "127.0.0.2", 1500, 0.05
# An active relay gets heartbeats on a connection from each agent of its group. Another candidate may have as many idle ones.
MIN_RELAY_CONNECTIONS, MAX_SILENCE_MILLISECONDS = 16, 1000
PROGRESS_LINE = re.compile(r" *([\d.]+) s .*services (\d+)/(\d+), instances (\d+)/(\d+)")
PARTIAL_RESULT_PREFIX = "partial result: "
# The drill ends at this share of ready instances, which is beyond that of serving_seconds.
SERVING_RATIO = 0.995

parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to lumen drill.")
parser.add_argument("lumen")
parser.add_argument("region_directory", type=Path)
parser.add_argument("--speed", type=float, default=12)
parser.add_argument("--mbit", type=int, default=10, help="rate of each full link")
parser.add_argument("--flows", type=int, default=4, help="competing flows in each direction of each")
parser.add_argument("--pause", type=int, default=5,
                    help="seconds between the phases. After a short pause, agents still use the other candidates, whose links are then filled too")
arguments, drill_flags = parser.parse_known_args()
phase_starts = {"leader": FIRST_PHASE_START, "relays": FIRST_PHASE_START + PHASE_SECONDS + arguments.pause}


def read_rows(name):
    with open(arguments.region_directory / name) as file:
        return list(csv.DictReader(file))


addresses = {row["name"]: row["address"] for row in read_rows("machines.csv")}
boot_order = sorted(read_rows("boot.csv"), key=lambda row: float(row["boot_seconds"].replace("never", "inf")))
victims = {phase: row["machine"] for phase, row in zip(phase_starts, boot_order)}
observers = [row["machine"] for row in boot_order[len(victims):][:OBSERVER_COUNT]]
hosted_services, instance_counts = collections.defaultdict(list), collections.Counter()
for placement in read_rows("instances.csv"):
    hosted_services[placement["machine"]].append(placement["service"])
    instance_counts[placement["service"]] += 1


def look_up_machines(machine, service):
    """Returns the machines that an agent lists, or None if it has no answer yet."""
    connection = http.client.HTTPConnection(addresses[machine], DISCOVERY_PORT, timeout=10)
    try:
        connection.request("GET", f"/v1/services/{service}?limit=0&wait=0s")
        response = connection.getresponse()
        return {instance["machine"] for instance in json.load(response)["instances"]} if response.status == 200 else None
    finally:
        connection.close()


def choose_service(victim):
    """Returns the smallest service that lists the victim and another machine."""
    for service in sorted(hosted_services[victim], key=instance_counts.get):
        if (look_up_machines(victim, service) or set()) > {victim}:
            return service
    sys.exit(f"machine {victim} has no ready instance yet; raise --speed")


def watch_death(victim, service, end_time):
    """Polls the observers for the service, and the victim itself for the time of its death."""

    def poll_machine(machine):
        samples = []
        while (send_time := time.monotonic()) < end_time:
            try:
                samples.append((send_time, look_up_machines(machine, service)))
            except OSError:
                if machine == victim:
                    break
                samples.append((send_time, None))
            time.sleep(0.2)
        return samples

    with ThreadPoolExecutor(1 + OBSERVER_COUNT) as pool:
        own_samples, *observed = pool.map(poll_machine, [victim, *observers])
    death_time, samples = own_samples[-1][0], sum(observed, [])
    return {
        "dead_listing_seconds": round(max(sent for sent, listed in samples if listed and victim in listed) - death_time, 2),
        "lookup_count": len(samples), "waiting_lookup_count": sum(listed is None for _, listed in samples),
    }


def read_node_addresses(directory):
    return dict(re.findall(r"name: (\S+)\s+endpoint: ([\d.]+)", (directory / "operator.yaml").read_text()))


def measure_sent_megabytes(address):
    """Counts the payload of the connections that are still open, without the competing flows."""
    return round(sum(map(int, re.findall(r"bytes_sent:(\d+)", run_command(f"ss -Htni state established src {address} and not dst {PEER_ADDRESS}")))) / 1e6, 1)


def find_leader(directory):
    leader = json.loads(subprocess.run([arguments.lumen, "status", "--json", "--config", directory / "operator.yaml"], stdout=subprocess.PIPE, check=False).stdout)["leader"]
    return read_node_addresses(directory)[leader]


def find_relays():
    silences = [(line.split()[2], re.search(r"lastrcv:(\d+)", line)) for line in run_command("ss -HtniO state established").splitlines()]
    counts = collections.Counter(endpoint for endpoint, silence in silences if not silence or int(silence[1]) < MAX_SILENCE_MILLISECONDS)
    return sorted({endpoint.split(":")[0] for endpoint, count in counts.items() if count >= MIN_RELAY_CONNECTIONS} & set(addresses.values()))


def limit_links(link_addresses):
    """Queues packets on their arrival, so that, as with a switch, no sender learns of a full queue. Lookups stay within a host, and bypass the links."""
    run_command("ip link add switch up type ifb")
    commands = ["qdisc add dev lo ingress", "qdisc add dev switch root handle 1: htb"]
    commands += [f"filter add dev lo ingress protocol ip prio 1 u32 match ip {port} {DISCOVERY_PORT} 0xffff flowid 1:1" for port in ("sport", "dport")]
    for number, match in enumerate((f"{direction} {address}" for address in link_addresses for direction in ("src", "dst")), 1):
        commands += [
            f"class add dev switch parent 1: classid 1:{number:x} htb rate {arguments.mbit}mbit quantum {2 * PACKET_BYTES}",
            f"qdisc add dev switch parent 1:{number:x} pfifo limit {round(arguments.mbit * 1e6 / 8 * QUEUE_SECONDS / PACKET_BYTES)}",
            f"filter add dev switch parent 1: protocol ip prio 2 u32 match ip {match} flowid 1:{number:x}",
            f"filter add dev lo ingress protocol ip prio 2 u32 match ip {match} action mirred egress redirect dev switch",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def run_phase(phase, directory, origin):
    start_time = origin + phase_starts[phase]
    time.sleep(max(0, start_time - PREPARATION_SECONDS - time.monotonic()))
    service = choose_service(victims[phase])
    link_addresses = [find_leader(directory)] if phase == "leader" else find_relays()
    flows = connect_flows([pair for address in link_addresses for pair in ((address, PEER_ADDRESS), (PEER_ADDRESS, address))] * arguments.flows)
    time.sleep(max(0, start_time - time.monotonic()))
    limit_links(link_addresses)
    stop_event = start_flows(flows)
    figures = watch_death(victims[phase], service, start_time + PHASE_SECONDS)
    queues = [queue for queue in json.loads(run_command("tc -s -j qdisc show dev switch")) if queue["kind"] == "pfifo"]
    stop_event.set()
    run_command("tc qdisc delete dev lo ingress")
    run_command("ip link delete switch")
    byte_count, packet_count, drop_count = (sum(queue[key] for queue in queues) for key in ("bytes", "packets", "drops"))
    return figures | {
        "link_count": len(link_addresses), "mean_mbit": round(byte_count * 8e-6 / len(queues) / PHASE_SECONDS, 1),
        "loss_percent": round(100 * drop_count / (packet_count + drop_count), 1),
    }


def run_drill(directory, scenario_path):
    command = [arguments.lumen, "drill", arguments.region_directory / "region.yaml", "--scenario", scenario_path, "--speed", str(arguments.speed)]
    drill = subprocess.Popen([*command, "--services", "inline", "--json", "--dir", directory, *drill_flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    has_served, partial_results = threading.Event(), []

    def read_progress():
        for line in drill.stderr:
            match = PROGRESS_LINE.match(line)
            if match and match[2] == match[3] and int(match[4]) >= SERVING_RATIO * int(match[5]):
                has_served.set()
            if line.startswith(PARTIAL_RESULT_PREFIX):
                partial_results.append(line.removeprefix(PARTIAL_RESULT_PREFIX))
            else:
                sys.stderr.write(line)
        has_served.set()

    try:
        progress = next(filter(None, map(PROGRESS_LINE.match, drill.stderr)))
        origin = time.monotonic() - float(progress[1]) / arguments.speed
        reader = threading.Thread(target=read_progress, daemon=True)
        reader.start()
        phases = {phase: run_phase(phase, directory, origin) for phase in phase_starts}
        has_served.wait()
        sent = {address: measure_sent_megabytes(address) for address in read_node_addresses(directory).values()}
        traffic = {"leader_sent_mb": sent.pop(find_leader(directory)), "follower_sent_mb": max(sent.values())}
        drill.terminate()
        reader.join()
        return phases, traffic, json.loads(partial_results[0]) if partial_results else json.load(drill.stdout)
    finally:
        drill.terminate()
        drill.wait()


def main():
    enter_namespace()
    run_command(f"ip link set lo mtu {PACKET_BYTES} gso_max_segs 1")
    faults = [{"at": f"{(start + DEATH_OFFSET) * arguments.speed}s", "action": "power_cut", "machine": victims[phase], "for": f"{PHASE_SECONDS * arguments.speed}s"}
              for phase, start in phase_starts.items()]
    with tempfile.TemporaryDirectory() as directory, tempfile.NamedTemporaryFile("w", dir=arguments.region_directory, suffix=".yaml") as scenario:
        print((arguments.region_directory / "scenario.yaml").read_text(), f"faults: {json.dumps(faults)}", sep="\n", file=scenario, flush=True)
        phases, traffic, result = run_drill(Path(directory), scenario.name)
    figures = {key: result[key] for key in ("violations", "serving_seconds")}
    figures |= {key: result["control_plane"][key] for key in ("healthy_suspension_count", "election_count", "acknowledgement", "commit_to_launch")}
    print(json.dumps(figures | traffic | phases))
    is_listed_too_long = any(phase["dead_listing_seconds"] > MAX_LISTING_SECONDS for phase in phases.values())
    sys.exit(figures["violations"] > 0 or figures["healthy_suspension_count"] > 0 or figures["election_count"] > 1 or is_listed_too_long)


main()
