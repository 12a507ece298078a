"""Fixed regions, each of which isolates one case. The initial of a name is its group:

H: a true manifest that inference may harm. E: omitted edges. C: undeclared capacities. F: either beside a fault. G, K: combinations that once failed.
"""

import copy
import itertools
from collections.abc import Iterator, Sequence
from typing import Any

from region import Document, Region, build_manifest, declare_capacity

Service = tuple[Document, list[tuple]]
NamedRegions = Iterator[tuple[str, Region]]


def build_service(name: str, count: int, seconds: int | str | list[int], depends_on: Sequence[str] = (), failures: int | str = 0,
                  estimate: int | str = "exact", first_machine: int = 0, **keys: Any) -> Service:
    """Returns the service and its rows of durations. estimate is in seconds, "exact" or "default". A dependency with the suffix ? is soft."""
    durations = seconds if isinstance(seconds, list) else [seconds] * count
    service = {"name": name, "machines": [f"m{first_machine + index}" for index in range(count)],
               "depends_on": [{"service": target.rstrip("?"), "kind": "soft" if target.endswith("?") else "hard"} for target in depends_on], **keys}
    if estimate != "default":
        service["start_estimate"] = f"{durations[0] if estimate == 'exact' else estimate}s"
    return service, [(name, index, duration, failures) for index, duration in enumerate(durations)]


def build_region(services: list[Service], dependencies: Sequence[tuple] = (), capacities: Sequence[tuple] = (), faults: Sequence[Document] = (),
                 boot_seconds: Sequence[int] = (), **options: Any) -> Region:
    manifest = build_manifest(max(int(service["machines"][-1][1:]) for service, _ in services) + 1, [service for service, _ in services], **options)
    true_manifest = copy.deepcopy(manifest)
    true_services = {service["name"]: service for service in true_manifest["services"]}
    for source, target, behavior, _ in dependencies:
        if behavior != "none":
            edges = true_services[source]["depends_on"]
            edges[:] = [edge for edge in edges if edge["service"] != target] + [{"service": target, "kind": "hard"}]
    for name, capacity, *_ in capacities:
        declare_capacity(true_services[name], capacity)
    return Region(manifest, true_manifest, [(f"m{index}", seconds) for index, seconds in enumerate(boot_seconds)],
                  [row for _, rows in services for row in rows], list(dependencies), list(capacities), list(faults))


def build_fault(seconds: int, action: str, duration_seconds: int = 0, **keys: str) -> Document:
    return {"at": f"{seconds}s", "action": action, **keys} | ({"for": f"{duration_seconds}s"} if duration_seconds else {})


def list_true_regions() -> NamedRegions:
    dns, db, metrics_lookup = build_service("dns", 3, 10), build_service("db", 3, 10), [("db", "metrics", "none", "lookup")]
    yield "H1-crash-once", build_region([build_service("dns", 1, 10, failures=1), build_service("metrics", 1, 10, ["dns"])], [("dns", "metrics", "none", "lookup")])
    yield "H2-staggered", build_region([build_service("db", 3, 600), build_service("metrics", 1, 10, ["db"])], metrics_lookup, boot_seconds=[0, 10, 20])
    for name, count, seconds in (("est", 12, 1200), ("3x", 50, 360), ("spread", 30, [60 + index**2 for index in range(30)])):
        yield f"H3-replay-{name}", build_region([dns, build_service("db", count, seconds, ["dns"], estimate=120), build_service("app", count, 30, ["db"])])
    yield "H4-one-machine", build_region([build_service("db", 1, 600, estimate="default", priority=0), build_service("other", 1, 30, estimate="default"),
                                          build_service("app", 1, 30, ["db"], estimate="default")], max_starts=1)
    yield "H5-replay-lookup", build_region([build_service("db", 3, 600, estimate="default"), build_service("metrics", 1, 200)], metrics_lookup)
    for name, seconds, broken in (("crashloop", 100, build_service("bad", 20, 20, ["db"], failures="always")),
                                  ("crashloop-max", 100, build_service("bad", 20, 5, ["db"], failures="always", max_attempts=3)),
                                  ("hung", 400, build_service("bad", 20, "never", ["db"], estimate=30))):
        yield f"H6-{name}", build_region([db, broken, build_service("slow", 20, seconds, ["db"]), build_service("app", 20, 30, ["slow"])])
    for name, db_seconds, app_seconds, fault in (("db-pause", 60, 120, build_fault(100, "hang_instance", 30, service="db")),
                                                 ("slow-launch", 10, 20, build_fault(12, "slow_launch", domain="d0", delay="60s")),
                                                 ("hang-disk", 10, 20, build_fault(12, "hang_disk", 180, domain="d0")),
                                                 ("isolate", 10, 60, build_fault(30, "isolate", 300, domain="d0")),
                                                 ("majority", 10, 60, build_fault(30, "kill_majority", 300))):
        yield f"H7-{name}", build_region([build_service("db", 3, db_seconds), build_service("app", 30, app_seconds, ["db"]), build_service("web", 30, 30, ["app"])],
                                         faults=[fault])
    yield "H8-oneshot", build_region([db, build_service("job", 30, 400, ["db"], estimate="default", type="oneshot"), build_service("web", 30, 30, ["job"])])


def list_edge_regions() -> NamedRegions:
    db = build_service("db", 3, 120, priority=4)
    for edge in (("wait", "lookup"), ("wait", "none"), ("exit", "lookup"), ("exit", "none"), ("hang", "lookup")):
        suffix = "-".join(edge)
        yield f"E1-{suffix}", build_region([db, build_service("app", 10, 30, priority=0, max_attempts=3), build_service("web", 10, 30, ["app"])],
                                           [("app", "db", *edge)], max_starts=1)
        yield f"E2-chain-{suffix}", build_region([build_service(f"c{index}", 5, 30, priority=4 - index, max_attempts=3) for index in range(5)],
                                                 [(f"c{index}", f"c{index - 1}", *edge) for index in range(1, 5)], max_starts=2)
        yield f"E3-softcycle-{suffix}", build_region([build_service("dns", 3, 20, ["auth?"]), build_service("auth", 3, 30), build_service("web", 10, 30, ["auth"])],
                                                     [("auth", "dns", *edge)])
        yield f"E6-group-{suffix}", build_region([db, build_service("zk", 3, 30, start_together=True, priority=0), build_service("web", 3, 30, ["zk"])],
                                                 [("zk", "db", *edge)], max_starts=1)
    yield "G1-group-excuse", build_region([build_service("db", 1, 200), build_service("zk", 3, 30, start_together=True, max_attempts=5)],
                                          [("zk", "db", "exit", "none")], boot_seconds=[0, 0, 7])
    yield "G2-urgent-late", build_region([build_service("db", 1, 20), build_service("app", 1, 100, priority=0)], [("app", "db", "wait", "lookup")])
    yield "G3-wait-none-window", build_region([build_service("dns", 1, 10), build_service("db", 1, 150), build_service("app", 20, 15, ["dns"])], [("app", "db", "wait", "none")])


def list_capacity_regions() -> NamedRegions:
    db, app, capacities = build_service("db", 1, 20), build_service("app", 60, 30, ["db"]), [("db", 10, 2, 60, "false")]
    for row in ((10, 2, 60, "false"), (10, 2, 60, "true"), (4, 2, 60, "false"), (10, "never", 60, "false"), (10, 2, 300, "false"), (10, 2, 600, "false"),
                (10, 2, 300, "true"), (10, 1.1, 60, "false"), (50, 1.5, 60, "false")):
        suffix = "-".join(map(str, row))
        yield f"C1-one-{suffix}", build_region([db, build_service("app", 100, 30, ["db"])], capacities=[("db", *row)])
        yield f"C2-many-{suffix}", build_region([db, *(build_service(f"a{index}", 2, 20 + index % 20, ["db"], first_machine=index) for index in range(50))],
                                                capacities=[("db", *row)])
    yield "C3-tiny", build_region([db, build_service("app", 7, 30, ["db"])], capacities=[("db", 2, 2, 60, "false")])
    for name, depends_on, evidence in (("hidden", [], "lookup"), ("hidden-none", [], "none"), ("soft", ["db?"], "lookup")):
        yield f"C4-{name}", build_region([db, build_service("app", 60, 30, depends_on)], [("app", "db", "wait", evidence)], capacities)
    yield "C5-timeout", build_region([db, build_service("app", 60, 30, ["db"], start_timeout="90s", max_attempts=3)], capacities=capacities)
    yield "C6-oneshot", build_region([db, app, build_service("job", 3, 30, ["db"], type="oneshot")], capacities=capacities)
    yield "C6-group", build_region([db, app, build_service("zk", 3, 30, ["db"], start_together=True)], capacities=[("db", 10, 2, 60, "true")])
    yield "K1-flap", build_region([db, build_service("app", 20, 15, ["db"], start_timeout="60s", max_attempts=5)], capacities=[("db", 5, 1.5, 10, "true")])
    yield "K2-flap", build_region([db, build_service("app", 40, 15, ["db"], start_timeout="45s")], capacities=[("db", 10, 1.5, 10, "true")])
    yield "K3-timeouts", build_region([db, build_service("app", 12, 15, ["db"], start_timeout="30s", max_attempts=5)], capacities=[("db", 5, 1.5, 10, "false")])


def list_fault_regions() -> NamedRegions:
    for seconds, action in itertools.product((60, 100, 130, 160, 200, 260), ("kill_leader", "power_cut", "kill_agent")):
        faults = [build_fault(seconds, action, 20) | ({"domain": "d0"} if action == "kill_agent" else {})]
        yield f"F1-{action}-{seconds}", build_region([build_service("db", 1, 20), build_service("app", 100, 30, ["db"])], capacities=[("db", 10, 2, 60, "false")], faults=faults)
        yield f"F2-{action}-{seconds}", build_region([build_service("db", 3, 120, priority=4), build_service("app", 10, 30, priority=0), build_service("web", 10, 30, ["app"])],
                                                     [("app", "db", "hang", "lookup")], faults=faults, max_starts=1)


def list_fixed_regions() -> NamedRegions:
    return itertools.chain(list_true_regions(), list_edge_regions(), list_capacity_regions(), list_fault_regions())
