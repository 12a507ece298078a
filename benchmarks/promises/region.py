"""The region that the scenarios run, and its manifest."""

import dataclasses
import json
import pathlib
import sys

PROGRAM_DIRECTORY = pathlib.Path(__file__).resolve().parent / "programs"
NODES = ["ledger-1", "ledger-2", "ledger-3"]
MACHINES = [f"m{number}" for number in range(1, 13)]
HOSTS = NODES + MACHINES
# These addresses exist only in a run's own network namespaces.
ADDRESSES = {host: f"192.0.2.{index + 1}" for index, host in enumerate(HOSTS)}
HOSTS_BY_ADDRESS = {address: host for host, address in ADDRESSES.items()}
PARENT_DOMAINS = {"site": None, "hall-a": "site", "hall-b": "site", "rack-1": "hall-a", "rack-2": "hall-a", "rack-3": "hall-b", "rack-4": "hall-b"}
# An empty domain, whose budget the operator sets to produce acknowledged writes.
COUNTER_DOMAIN = "counter"
IDLE_WATTS = 10
MACHINE_MAX_STARTS = 2
PROBE_SECONDS = 1
PROBE_FAILURE_THRESHOLD = 3


def list_domains(machine):
    """Returns the rack of `machine`, and then its ancestors."""
    rack = f"rack-{MACHINES.index(machine) // 3 + 1}"
    return [rack, PARENT_DOMAINS[rack], "site"]


def list_machines(domain):
    """Returns the machines in the subtree of `domain`."""
    return [machine for machine in MACHINES if domain in list_domains(machine)]


def exclude_hosts(hosts, excluded):
    """Returns `hosts` without `excluded`, in order."""
    return [host for host in hosts if host not in excluded]


def build_program_command(program, argument):
    """Returns the command that runs a Python file of programs/."""
    return [sys.executable, "-IS", str(PROGRAM_DIRECTORY / program), str(argument)]


@dataclasses.dataclass
class Service:
    """A service. Most fields are the manifest's keys of the same name, and 0 means no limit."""

    name: str
    port: int
    machines: list
    min_ready: int = 1
    type: str = "daemon"
    hard_dependencies: list = ()
    soft_dependencies: list = ()
    machine_dependencies: list = ()
    start_watts: int = 20
    run_watts: int = 5
    start_seconds: float = 0.5
    warmup_seconds: float = 0
    prepare_seconds: float = 0
    prepare_timeout_seconds: float = 20
    max_starts: int = 0
    max_dependent_starts: int = 0
    start_together: bool = False
    replace: str = "never"
    # Of a gated service: `lumen wait` executes the command, instead of preceding it.
    is_wrapped: bool = False
    is_refused: bool = False

    def build_command(self, record_path, role):
        """Returns the command of a process. `role` is the service's type, `prepare`, or `scheduled` for the normal scheduler's."""
        is_preparation = role == "prepare"
        process = {"service": self.name, "role": role, "start_watts": self.start_watts, "run_watts": self.run_watts,
                   "warmup_seconds": self.warmup_seconds}
        settings = {"record": str(record_path), "process": process, "seconds": self.prepare_seconds if is_preparation else self.start_seconds,
                    "dependencies": [] if is_preparation else self.hard_dependencies}
        return build_program_command("instance.py", json.dumps(settings))

    def build_declaration(self, record_path):
        """Returns the service's entry of the manifest."""
        keys = ("name", "machines", "min_ready", "type", "port", "start_watts", "run_watts", "max_starts", "max_dependent_starts",
                "start_together")
        entry = {key: getattr(self, key) for key in keys}
        entry.update(warmup=f"{self.warmup_seconds}s", start_estimate="5s", stop_timeout="10s")
        entry["depends_on"] = [*self.hard_dependencies, *({"service": name, "kind": "soft"} for name in self.soft_dependencies),
                               *({"service": name, "scope": "machine"} for name in self.machine_dependencies)]
        if self.port:
            entry["probe"] = {"http": "/", "interval": f"{PROBE_SECONDS}s", "timeout": f"{PROBE_SECONDS}s",
                              "failure_threshold": PROBE_FAILURE_THRESHOLD}
        if self.type == "external":
            request = f"/run/units/{self.name}"
            entry.update(command=["touch", request], unready_timeout="3s", start_timeout="15s",
                         stop_command=["sh", "-c", f"rm -f {request}; while test -e {request}.active; do sleep 0.1; done"])
        elif self.type != "gated":
            entry["command"] = self.build_command(record_path, self.type)
        if self.prepare_seconds:
            entry["prepare"] = {"command": self.build_command(record_path, "prepare"), "timeout": f"{self.prepare_timeout_seconds}s"}
        if self.replace != "never":
            entry["replace"] = self.replace
        return entry


class Region:
    """The declarations that a scenario may change, before `lumen init` or for `lumen apply`.

    With `is_basic`, it has only what the first release accepts.
    """

    def __init__(self, is_basic):
        self.machines = MACHINES
        self.services = {}
        self.orchestrator_options = {}
        self.site_options = {}
        self.budget_overrides = {}
        self.empty_domains = [COUNTER_DOMAIN]
        # The room in each budget for the run_watts of replacements and moved instances.
        self.spare_watts = 20
        self.add_services(
            Service("disks", 0, MACHINES, type="oneshot", start_watts=8, run_watts=0, start_seconds=0.2),
            Service("dns", 8001, ["m1", "m4", "m7"], min_ready=2, soft_dependencies=["metrics"]),
            Service("metrics", 8002, ["m6", "m12"], hard_dependencies=["dns"], start_seconds=1.5),
            Service("quorum", 8003, ["m2", "m5", "m8"], min_ready=2, hard_dependencies=["dns"], start_together=True),
            Service("database", 8004, ["m3", "m9"], hard_dependencies=["quorum"], machine_dependencies=["disks"], start_watts=80,
                    run_watts=10, warmup_seconds=1, max_dependent_starts=2),
            Service("auth", 8005, ["m4", "m10"], min_ready=2, hard_dependencies=["database"]),
            Service("web", 8006, MACHINES, min_ready=6, hard_dependencies=["auth"], machine_dependencies=["disks"], max_starts=3),
            Service("locker", 8007, ["m11"], hard_dependencies=["dns"]),
            Service("primary", 8008, ["m6"], hard_dependencies=["dns"], soft_dependencies=["metrics"]),
            Service("cycle-a", 8009, ["m1"], hard_dependencies=["cycle-b"], is_refused=True),
            Service("cycle-b", 8010, ["m2"], hard_dependencies=["cycle-a"], is_refused=True))
        if is_basic:
            return
        self.add_services(
            Service("unit", 8011, ["m1", "m8"], type="external", hard_dependencies=["database"]),
            Service("pod", 8012, ["m2", "m7", "m12"], type="gated", hard_dependencies=["database"]),
            Service("task", 8013, ["m5", "m11"], type="gated", hard_dependencies=["pod"], is_wrapped=True))
        self.services["database"].prepare_seconds = 1
        self.services["web"].prepare_seconds = 0.5

    def add_services(self, *services):
        """Declares `services`, in place of those with the same names."""
        self.services.update((service.name, service) for service in services)

    def list_servers(self):
        """Returns the services that discovery lists after a recovery."""
        return [service for service in list(self.services.values()) if service.port and not service.is_refused]

    def compute_budget(self, domain, dark_machines=()):
        """Returns the least budget of `domain` that admits any restart: all steady draw, the largest surge, and `spare_watts`."""
        machines = [machine for machine in list_machines(domain) if machine in self.machines]
        steady_watts, surge_watts = IDLE_WATTS * len(machines), 0
        for service in self.services.values():
            count = sum(machine in machines for machine in exclude_hosts(service.machines, dark_machines))
            if count and not service.is_refused:
                steady_watts += count * service.run_watts
                surge_watts = max(surge_watts, (service.start_watts - service.run_watts) * (count if service.start_together else 1))
        return steady_watts + surge_watts + self.spare_watts

    def compute_budgets(self):
        """Returns the watts of each domain."""
        return {domain: self.compute_budget(domain) for domain in PARENT_DOMAINS} | self.budget_overrides

    def describe_plan(self):
        """Returns the fields of a `plan` event, from which the rules learn the declarations."""
        return {"services": [dataclasses.asdict(service) for service in self.services.values()], "budgets": self.compute_budgets(),
                "machines": self.machines}

    def build_manifest(self, record_path):
        """Returns the manifest, whose instances append their events to `record_path`."""
        domains = [{"name": name, "parent": PARENT_DOMAINS[name], "budget_watts": watts, **(self.site_options if name == "site" else {})}
                   for name, watts in self.compute_budgets().items()]
        return {
            "version": 1,
            "orchestrator": {"nodes": [{"name": node, "address": ADDRESSES[node]} for node in NODES], **self.orchestrator_options},
            "domains": [*domains, *({"name": name, "budget_watts": 1} for name in self.empty_domains)],
            "machines": [{"name": machine, "address": ADDRESSES[machine], "domain": list_domains(machine)[0], "idle_watts": IDLE_WATTS,
                          "max_starts": MACHINE_MAX_STARTS} for machine in self.machines],
            "services": [service.build_declaration(record_path) for service in self.services.values()],
        }
