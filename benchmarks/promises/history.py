"""What happened in a run, assembled from its events. All times are seconds of the record's clock."""

import collections
import dataclasses
import math

import region

NEVER = math.inf
# P5's limit, which also bounds the age of the view on which an agent launches.
STALENESS_SECONDS = 5
# An opening gate releases `lumen gate` and the callers of `lumen wait` within this time of each other.
GATE_DELAY_SECONDS = 0.5


@dataclasses.dataclass
class Process:
    """One process of an instance, or of its preparation."""

    service: str
    machine: str
    port: int
    role: str
    boot_id: str
    pid: int
    generation: int
    # LUMEN_INDEX, or -1 if the process has none.
    index: int
    start_watts: int
    run_watts: int
    warmup_seconds: float
    start_time: float
    ready_time: float = NEVER
    hang_time: float = NEVER
    sigterm_time: float = NEVER
    end_time: float = NEVER

    def __str__(self):
        return f"{self.service} ({self.role}) on {self.machine}, started at {self.start_time:.3f}"

    @property
    def failure_time(self):
        """The time from which it no longer serves."""
        return min(self.hang_time, self.sigterm_time, self.end_time)

    def is_running(self, time):
        """Reports whether the process exists at `time`."""
        return self.start_time <= time < self.end_time


@dataclasses.dataclass
class Plan:
    """Declarations, with the interval in which some host may have acted on them."""

    services: dict
    budgets: dict
    machines: list
    begin_time: float
    end_time: float = NEVER

    def has_instance(self, service, machine):
        """Reports whether the plan places `service` on `machine`."""
        return service in self.services and machine in self.services[service].machines

    def uses_port(self, machine, port):
        """Reports whether the plan declares an instance on `port` of `machine`."""
        return any(service.port == port and machine in service.machines for service in self.services.values())


class History:
    """The processes and plans of a run, and its `events` by kind."""

    def __init__(self, events=()):
        self.events = collections.defaultdict(list)
        self.processes = []
        self.plans = []
        self.boot_times = {}
        self.power_off_times = {}
        self.gate_times = {}
        self._processes_by_id = {}
        self.add_events(events)

    def add_events(self, events):
        """Adds events in the order of their file."""
        for event in events:
            kind, time = event["kind"], event["time"]
            self.events[kind].append(event)
            if kind == "start":
                fields = {key: value for key, value in event.items() if key not in ("kind", "time")}
                process = Process(start_time=time, end_time=self.power_off_times.get(event["boot_id"], NEVER), **fields)
                self._processes_by_id[process.boot_id, process.pid] = process
                self.processes.append(process)
            elif kind in ("ready", "hang", "sigterm", "exit"):
                process, field = self._processes_by_id[event["boot_id"], event["pid"]], "end_time" if kind == "exit" else f"{kind}_time"
                setattr(process, field, min(time, getattr(process, field)))
            elif kind == "power_on":
                self.boot_times[event["boot_id"]] = time
            elif kind == "power_off":
                self.power_off_times[event["boot_id"]] = time
                for process in self.processes:
                    if process.boot_id == event["boot_id"]:
                        process.end_time = min(process.end_time, time)
            elif kind == "gate_open":
                self.gate_times[event["boot_id"]] = time
            elif kind == "plan":
                services = {fields["name"]: region.Service(**fields) for fields in event["services"]}
                self.plans.append(Plan(services, event["budgets"], event["machines"], time))
            elif kind == "plan_active":
                self.plans[-2].end_time = time + STALENESS_SECONDS

    def list_plans(self, begin_time, end_time=None):
        """Returns the plans that may have been in force at `begin_time`, or from then until `end_time`."""
        return [plan for plan in self.plans if plan.begin_time <= (end_time or begin_time) and begin_time <= plan.end_time]

    def list_declarations(self, process):
        """Returns each Service under which `process` may have been launched."""
        return [plan.services[process.service] for plan in self.list_plans(process.start_time) if process.service in plan.services]

    def list_faults(self, hosts, begin_time, end_time):
        """Returns the faults of `hosts` that overlap an interval."""
        return [fault for fault in self.events["fault"] if fault["host"] in hosts and fault["begin_time"] <= end_time and begin_time <= fault["time"]]

    def get_owner(self, machine, time):
        """Returns who may have started instances on `machine` at `time`: `lumen`, the `scheduler`, or either by the machine's `gate`."""
        owners = [event["owner"] for event in self.events["ownership"] if machine in event["machines"] and event["time"] <= time]
        return owners[-1] if owners else "lumen"

    def needs_grant(self, process):
        """Reports whether Lumen decided when `process` started."""
        if process.role != "gated":
            return process.role != "scheduled"
        owner = self.get_owner(process.machine, process.start_time)
        return owner == "lumen" or owner == "gate" and process.start_time < self.gate_times.get(process.boot_id, NEVER) - GATE_DELAY_SECONDS

    def list_granted_processes(self):
        """Returns the processes whose start the promises cover."""
        return [process for process in self.processes if self.needs_grant(process)]

    def find_withdrawal_time(self, process):
        """Returns when an operator first began to stop `process`, to remove its instance or to declare one on a replacement's port, or NEVER."""
        times = [stop["begin_time"] for stop in self.events["stop"] if process.service in stop["services"] and process.start_time < stop["time"]]
        plans = self.list_plans(process.start_time, process.end_time)
        times += [plan.begin_time for previous, plan in zip(plans, plans[1:])
                  if previous.has_instance(process.service, process.machine) and not plan.has_instance(process.service, process.machine)
                  or not previous.uses_port(process.machine, process.port) and plan.uses_port(process.machine, process.port)]
        return min(times, default=NEVER)
