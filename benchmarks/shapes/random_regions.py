"""Random small regions. The order of the random draws defines the region of a seed, so a change of it outdates the journal's seeds."""

import collections
import copy
import math
import random

from region import Document, Region, build_manifest, declare_capacity, get_min_ready

FEATURES = ["plain", "wild", "exact", "lookup", "edges", "caps", "faults", "second", "replace", "broken"]
SECOND_CUT_SECONDS, SECOND_POWER_ON_SECONDS = 7200, 7320


def draw_dependencies(rng: random.Random, index: int, shape: str) -> list[Document]:
    if index == 0:
        return []
    lower_count = max(1, index // 2)
    targets = {"star": [0] + ([rng.randrange(index)] if rng.random() < 0.3 else []), "chain": [max(0, index - rng.choice([1, 2, 3]))],
               "dag": rng.sample(range(index), min(index, rng.randint(0, 4))), "layers": rng.sample(range(lower_count), min(lower_count, 2))}[shape]
    return [{"service": f"s{target}", "kind": "soft" if rng.random() < 0.1 else "hard"} for target in sorted(set(targets))]


def draw_optional_keys(rng: random.Random, instance_count: int, seconds: float, limits: str) -> Document:
    keys: Document = {}
    if limits in ("timeout", "both") and rng.random() < 0.7:
        keys["start_timeout"] = f"{round(seconds * rng.choice([3, 5, 10]))}s"
    if limits in ("attempts", "both") and rng.random() < 0.7:
        keys["max_attempts"] = rng.choice([3, 5])
    if instance_count in (3, 5) and rng.random() < 0.2:
        keys["start_together"] = True
    elif rng.random() < 0.05:
        keys["type"] = "oneshot"
    if rng.random() < 0.15:
        keys["warmup"] = "20s"
    if rng.random() < 0.07 and seconds > 5:
        keys["prepare"] = {"command": ["true"], "estimate": f"{round(seconds / 3)}s"}
    return keys


def draw_true_region(rng: random.Random, features: list[str]) -> Region:
    is_wild = "wild" in features
    machine_count, service_count = rng.choice([1, 3, 8, 20, 50, 120, 300]), rng.choice([3, 5, 8, 15, 30, 60])
    shape = rng.choice(["star", "layers", "dag", "chain"])
    accuracy = rng.choice(["exact", "default", "noisy", "long", "short"] if is_wild else ["exact", "exact", "noisy", "default"])
    sigma, power = rng.choice([0, 0.1, 0.3]), rng.choice(["free", "free", "tight", "medium"])
    limits = rng.choice(["none", "none", "timeout", "attempts", "both"])
    if "exact" in features:
        accuracy = "exact"
    services, durations = [], []
    for index in range(service_count):
        if index < max(1, service_count // 6):
            instance_count = rng.choice([1, 3, 3, 5])
        elif rng.random() < 0.7:
            instance_count = max(1, int(machine_count * rng.choice([0.05, 0.2, 0.5, 1])))
        else:
            instance_count = rng.choice([1, 2, 3])
        instance_count = min(instance_count, machine_count)
        seconds = round(math.exp(rng.gauss(math.log(25), 0.6)), 1)
        if is_wild and rng.random() < 0.07:
            seconds *= 15
        service = {"name": f"s{index}", "machines": [f"m{machine}" for machine in rng.sample(range(machine_count), instance_count)],
                   "start_watts": rng.choice([10, 20, 40]), "run_watts": 5, "priority": rng.choice([0, 1, 2, 2, 2, 3, 4])}
        estimates = {"exact": seconds, "noisy": seconds * math.exp(rng.gauss(0, 0.5)), "long": seconds * 10, "short": seconds / 10}
        if accuracy != "default":
            service["start_estimate"] = f"{max(1, round(estimates[accuracy]))}s"
        service["depends_on"] = draw_dependencies(rng, index, shape)
        services.append(service | draw_optional_keys(rng, instance_count, seconds, limits))
        is_crashing = is_wild and rng.random() < 0.06
        durations += [(f"s{index}", instance, round(seconds * math.exp(rng.gauss(0, sigma)), 2), rng.choice([1, 2]) if is_crashing or rng.random() < 0.01 else 0)
                      for instance in range(instance_count)]
    domain_count = 1 if machine_count < 20 else rng.choice([1, 4])
    manifest = build_manifest(machine_count, services, domain_count=domain_count, max_starts=rng.choice([0, 0, 2, 4]))
    if power != "free":
        counts = collections.Counter(int(machine[1:]) % domain_count for service in services for machine in service["machines"])
        for index, domain in enumerate(manifest["domains"]):
            domain["budget_watts"] = counts[index] * 5 + max(200, counts[index] * (2 if power == "tight" else 6))
    boot_seconds = rng.choice([0, 20, 120])
    boot = [(f"m{index}", round(rng.uniform(0, boot_seconds) + (600 if is_wild and rng.random() < 0.03 else 0), 1)) for index in range(machine_count)]
    return Region(manifest, copy.deepcopy(manifest), boot, durations, [], [], [])


def add_needless_lookups(rng: random.Random, region: Region) -> None:
    services = region.manifest["services"]
    for service in services:
        if rng.random() < 0.3:
            target = f"s{rng.randrange(len(services))}"
            if target != service["name"] and all(edge["service"] != target for edge in service["depends_on"]):
                region.dependencies.append((service["name"], target, "none", "lookup"))


def list_hard_edges(manifest: Document) -> list[tuple[Document, Document]]:
    return [(service, edge) for service in manifest["services"] for edge in service["depends_on"] if edge["kind"] == "hard"]


def omit_edges(rng: random.Random, region: Region) -> None:
    edges = list_hard_edges(region.manifest)
    for service, edge in rng.sample(edges, min(len(edges), max(1, round(len(edges) * rng.choice([0.05, 0.1, 0.2]))))):
        behavior, evidence = rng.choice(["wait", "exit", "hang"]), rng.choice(["lookup"] * 4 + ["none"])
        # Avoid the combinations that no scheduler may recover from: a hang that nothing ends, and a oneshot that uses up its attempts.
        if behavior == "hang" and (evidence == "none" or service.get("type") or service.get("start_together")) and "start_timeout" not in service:
            behavior = "wait"
        if service.get("type") and "max_attempts" in service:
            behavior = "wait"
            service.pop("start_timeout", None)
        service["depends_on"].remove(edge)
        region.dependencies.append((service["name"], edge["service"], behavior, evidence))


def add_capacities(rng: random.Random, region: Region) -> None:
    loads: collections.Counter[str] = collections.Counter()
    for service, edge in list_hard_edges(region.true_manifest):
        loads[edge["service"]] += len(service["machines"])
    for name, load in loads.most_common(rng.choice([1, 1, 2])):
        service = region.true_manifest["services"][int(name[1:])]
        if not service.get("type"):
            capacity = max(math.ceil(5 * len(service["machines"]) / get_min_ready(service)), round(load / rng.choice([3, 6, 12, 25])))
            region.capacities.append((name, capacity, rng.choice(["never", 1.5, 2, 3, 5]), rng.choice([10, 60, 60, 200]), rng.choice(["true", "false"])))
            declare_capacity(service, capacity)


def add_faults(rng: random.Random, region: Region) -> None:
    for _ in range(rng.choice([1, 2, 3])):
        action = rng.choice(["kill_leader", "kill_leader", "kill_majority", "power_cut", "kill_agent", "isolate", "pause_agent", "kill_instance"])
        fault = {"at": f"{rng.randint(10, 300)}s", "action": action, "for": f"{rng.choice([3, 20, 60])}s"}
        if action == "kill_instance":
            del fault["for"]
            fault["service"] = f"s{rng.randrange(len(region.manifest['services']))}"
        elif action in ("kill_agent", "isolate", "pause_agent") or (action == "power_cut" and rng.random() < 0.6):
            fault |= rng.choice([{"domain": "d0"}, {"machine": f"m{rng.randrange(len(region.boot))}"}])
        region.faults.append(fault)


def add_second_power_cut(_: random.Random, region: Region) -> None:
    region.faults.append({"at": f"{SECOND_CUT_SECONDS}s", "action": "power_cut", "for": f"{SECOND_POWER_ON_SECONDS - SECOND_CUT_SECONDS}s"})


def add_dead_machines(rng: random.Random, region: Region) -> None:
    if len(region.boot) < 8:
        return
    for index in rng.sample(range(len(region.boot)), len(region.boot) // 5):
        region.boot[index] = (f"m{index}", "never")
    for manifest in (region.manifest, region.true_manifest):
        manifest["orchestrator"]["replace_after"] = "2m"
        for machine in manifest["machines"]:
            machine["spare_slots"] = 20
        for service in manifest["services"]:
            if not service.get("start_together") and not service.get("type"):
                service["replace"] = "always"


def break_service(rng: random.Random, region: Region) -> None:
    service_count = len(region.manifest["services"])
    name, is_hanging = f"s{rng.randrange(service_count // 2, service_count)}", rng.choice([True, False])
    for index, row in enumerate(region.durations):
        if row[0] == name:
            region.durations[index] = (*row[:2], "never", 0) if is_hanging else (*row[:3], "always")


def generate_region(features: list[str], seed: int) -> Region:
    rng = random.Random(seed)
    region = draw_true_region(rng, features)
    for feature, add_feature in (("lookup", add_needless_lookups), ("edges", omit_edges), ("caps", add_capacities), ("faults", add_faults),
                                 ("second", add_second_power_cut), ("replace", add_dead_machines), ("broken", break_service)):
        if feature in features:
            add_feature(rng, region)
    return region
