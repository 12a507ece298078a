#!/usr/bin/env python3
"""Changes random manifest fields between controls and faults on 3 ledger nodes and 5 machines, and checks the instances' own events.

Environment: SEEDS (comma-separated; 1), DURATION_SECONDS (240). It needs $LUMEN and gcc.
"""
import collections
import copy
import random
import re
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "ledger"))
from ledger_cases import *
import cases

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 240))
cases.CASE_TIMEOUT_SECONDS = DURATION_SECONDS + 400
MACHINE_NAMES = list_machine_names(5)
# Arguments: the program, and its arguments. The lock is inherited by the program.
LAUNCH_SCRIPT = """read -r seconds _ </proc/uptime; read -r boot </proc/sys/kernel/random/boot_id
exec 9>lock; flock -n 9 && state=exclusive || state=shared
echo "$seconds $LUMEN_SERVICE $LUMEN_MACHINE $LUMEN_INDEX $LUMEN_GENERATION $boot $PWD $state $0" >>"$CASE_DIRECTORY/launches"
exec "$@"
"""
Launch = collections.namedtuple("Launch", "seconds service machine index generation boot directory lock_state kind")
FIELD_VALUES = {
    "replace": ["never", "always", "after_fence"], "start_together": [False, False, True, "all"], "type": ["daemon", "daemon", "oneshot"],
    "min_ready": ["100%", "50%", 1], "priority": [0, 2, 4], "start_watts": [10, 50, 90], "run_watts": [0, 1, 3], "warmup": ["0s", "1s"],
    "max_starts": [None, 1, 4], "max_dependent_starts": [None, 4], "prepare": [None, True], "start_timeout": [None, "30s"], "max_attempts": [None, 2],
}


class ManifestRun:
    def __init__(self, cluster, seed):
        self.cluster, self.rng, self.service_count, self.faults = cluster, random.Random(seed), 0, {}
        # moves maps SERVICE to {declared machine: present machine}.
        self.model = {"services": {}, "moves": {}, "domains": {name: f"rack{index % 2}" for index, name in enumerate(MACHINE_NAMES)}}
        for _ in range(6):
            self.mutate_add_service(self.model)
        self.models_by_version, self.activations = {1: self.model}, [(0, 0, self.model)]

    def record_step(self, text):
        with open(self.cluster.directory / "steps", "a") as file:
            print(f"{read_clock():.2f} {text}", file=file)

    def choose_service(self, model):
        return model["services"][self.rng.choice(sorted(model["services"]))]

    def mutate_add_service(self, model):
        self.service_count += 1
        number = self.rng.choice([self.service_count] + [n for n in range(1, self.service_count) if f"s{n}" not in model["services"]])
        if len(model["services"]) < 8:
            model["services"][f"s{number}"] = {
                "name": f"s{number}", "port": 5000 + 10 * number, "machines": self.rng.sample(MACHINE_NAMES, self.rng.choice([1, 1, 2, 3])), "start_watts": 50,
                "replace": self.rng.choice(FIELD_VALUES["replace"]), "min_ready": "100%",
                "depends_on": [{"service": name} for name in model["services"] if self.rng.random() < 0.2]}

    def mutate_remove_service(self, model):
        if len(model["services"]) > 4:
            del model["services"][self.choose_service(model)["name"]]
            for service in model["services"].values():
                service["depends_on"] = [edge for edge in service["depends_on"] if edge["service"] in model["services"]]

    def mutate_field(self, model):
        for _ in range(2):
            service, field = self.choose_service(model), self.rng.choice(list(FIELD_VALUES))
            service[field] = self.rng.choice(FIELD_VALUES[field])
            if service.get("start_together"):
                service.update(replace="never", max_starts=None)

    def mutate_edge(self, model):
        service, dependency = self.choose_service(model), self.choose_service(model)
        kept = [edge for edge in service["depends_on"] if edge["service"] != dependency["name"] and self.rng.random() < 0.7]
        edge = {"service": dependency["name"], "kind": self.rng.choice(["hard", "soft"]), "scope": self.rng.choice(["region", "machine"] if dependency["replace"] == "never" else ["region"])}
        service["depends_on"] = kept + [edge] * (service is not dependency)

    def mutate_port(self, model):
        service = self.choose_service(model)
        service["port"] = service["port"] // 10 * 10 + self.rng.randrange(3)

    def mutate_placement(self, model):
        service = self.choose_service(model)
        names = {name for name in service["machines"] if self.rng.random() < 0.6} | {self.rng.choice(MACHINE_NAMES)}
        service["machines"] = self.rng.sample(sorted(names), min(3, len(names)))

    def mutate_domain(self, model):
        model["domains"][self.rng.choice(MACHINE_NAMES)] = f"rack{self.rng.randrange(4)}"

    @staticmethod
    def list_machines(model, name):
        return [model["moves"].get(name, {}).get(machine, machine) for machine in model["services"].get(name, {}).get("machines", [])]

    def write_manifest(self, model):
        services, directory = [], self.cluster.directory
        for declared in model["services"].values():
            service = {key: value for key, value in declared.items() if value is not None} | {"soft_timeout": "3s"}
            kind = service.get("type", "daemon")
            service["command"] = ["sh", "-c", LAUNCH_SCRIPT, kind, str(directory / "instance"), str(directory / "instances.txt"), "400", kind]
            if kind == "oneshot":
                service.pop("warmup", None)
            if "prepare" in service:
                service["prepare"] = {"command": ["sh", "-c", LAUNCH_SCRIPT, "prepare", "sleep", "1"]}
            services.append(service)
        self.cluster.write_manifest(services, MACHINE_NAMES, domains=[{"name": "site", "budget_watts": 600}] + [
            {"name": name, "parent": "site", "budget_watts": 450} for name in sorted(set(model["domains"].values()))])
        for machine in self.cluster.manifest["machines"]:
            machine.update(domain=model["domains"][machine["name"]], spare_slots=2, max_starts=2)
        self.cluster.manifest["orchestrator"]["replace_after"] = "2s"
        self.cluster.save_manifest()

    def run_command(self, *arguments):
        result = self.cluster.run_lumen(*arguments, "--reason", "load", timeout_seconds=200)
        self.record_step(f"{' '.join(map(str, arguments))} -> {result.returncode} {' '.join((result.stderr or result.stdout).split())[:260]}")
        return result

    def change_plan(self, model, *arguments):
        begin_time, result = read_clock(), self.run_command(*arguments, "--json")
        if result.returncode == 0:
            self.model = self.models_by_version[json.loads(result.stdout)["version"]] = model
            self.activations.append((begin_time, read_clock(), model))
            self.record_step(f"model {json.dumps(model)}")
        return result.returncode == 0

    def apply_model(self, model, *flags):
        for name, moves in list(model["moves"].items()):
            service = model["services"].get(name)
            has_same_port = service and name in self.model["services"] and service["port"] == self.model["services"][name]["port"]
            model["moves"][name] = {origin: destination for origin, destination in moves.items()
                                    if has_same_port and origin in service["machines"] and destination not in service["machines"]}
        self.write_manifest(model)
        return self.change_plan(model, "apply", self.cluster.manifest_path, "--allow-removal", "--allow-refused", *flags)

    def step_apply(self):
        model = copy.deepcopy(self.model)
        for name in self.rng.choices([name for name in dir(self) if name.startswith("mutate_")], k=self.rng.randint(1, 3)):
            getattr(self, name)(model)
        self.apply_model(model) or self.apply_model(model, "--stop-removed")

    def step_rollback(self):
        version = self.rng.choice([1] + sorted(self.models_by_version)[-6:])
        arguments = (self.models_by_version[version], "rollback", version, "--allow-removal", "--allow-refused")
        self.change_plan(*arguments) or self.change_plan(*arguments, "--stop-removed")

    def step_move(self):
        model = copy.deepcopy(self.model)
        service = self.choose_service(model)
        name, index = service["name"], self.rng.randrange(len(service["machines"]))
        origin = service["machines"][index]
        if destinations := sorted(set(MACHINE_NAMES) - set(self.list_machines(model, name)) - (set(service["machines"]) - {origin})):
            destination = self.rng.choice(destinations)
            model["moves"][name] = {key: value for key, value in (model["moves"].get(name, {}) | {origin: destination}).items() if key != value}
            self.run_command("stop", f"{name}/{index}")
            time.sleep(1.5)
            self.change_plan(model, "move", f"{name}/{index}", destination)

    def step_control(self):
        service, machine = self.choose_service(self.model)["name"], self.rng.choice(MACHINE_NAMES)
        self.run_command(*self.rng.choice([
            ["stop", service], ["stop", f"{service}/0"], ["stop", machine], ["stop", "region"], ["start", "region"], ["start", "region"], ["start", service], ["pause"], ["resume"],
            ["resume"], ["retry", "region", "--force"], ["min-ready", service, 1], ["waive", "region", service], ["budget", "set", "site", self.rng.choice([60, 150, 600])]]))

    def step_machine_fault(self):
        name = self.rng.choice(MACHINE_NAMES)
        if name in self.faults or len(self.faults) >= 2:
            return self.heal_machine(self.rng.choice(sorted(self.faults)))
        machine, kind = self.cluster.machines[name], self.rng.choice(["power", "fence", "fence", "kill", "pause", "restart"])
        self.record_step(f"fault {kind} {name}")
        self.faults[name] = kind
        if kind in ("power", "fence"):
            machine.cut_power()
        elif kind == "pause":
            machine.signal_agent(signal.SIGSTOP)
        else:
            machine.kill_agent()
        if kind == "fence":
            time.sleep(5.5)
            self.run_command("fence", name)
            time.sleep(2)
        elif kind == "restart":
            self.heal_machine(name)

    def heal_machine(self, name):
        machine, kind = self.cluster.machines[name], self.faults.pop(name)
        self.record_step(f"heal {name}")
        if kind in ("power", "fence"):
            machine.boot()
        elif kind == "pause":
            machine.signal_agent(signal.SIGCONT)
        else:
            machine.start_agent()
        time.sleep(0.5)

    def step_ledger_fault(self):
        kind = self.rng.choice(["leader", "leader_in_apply", "leader_in_apply", "nodes", "region"])
        self.record_step(f"ledger fault {kind}")
        names = NODE_NAMES if kind == "nodes" else [find_leader(self.cluster) or NODE_NAMES[0]]

        def restart_nodes():
            for name in names:
                self.cluster.kill_node(name)
            for name in names:
                self.cluster.start_node(name)
        if kind == "region":
            self.cluster.cut_power()
            self.faults = {name: kind for name, kind in self.faults.items() if kind in ("power", "fence")}
            self.cluster.restore_power(self.faults)
            time.sleep(1)
        else:
            timer = threading.Timer(self.rng.uniform(0, 0.4), lambda: self.cluster.node_processes[names[0]].kill())
            timer.start()
            if kind == "leader_in_apply" and not self.faults:
                self.step_apply()
            timer.join()
            restart_nodes()

    def step_inspect(self):
        for arguments in (["status"], ["explain", self.choose_service(self.model)["name"]], ["plans"]):
            result = self.cluster.run_lumen(*arguments)
            require("panic" not in result.stdout, result.stdout[:2000])

    def list_admitted_names(self):
        admitted = set()
        for _ in self.model["services"]:
            admitted |= {name for name, service in self.model["services"].items() if all(edge.get("kind") == "soft" or edge["service"] in admitted for edge in service["depends_on"])}
        return sorted(admitted)

    def list_unserved_names(self):
        def is_served(name):
            service, instances = self.model["services"][name], self.cluster.look_up(name, "m1") or []
            listed = {(instance["machine"], instance["port"]) for instance in instances}
            missing_count = len({(machine, service["port"]) for machine in self.list_machines(self.model, name)} - listed)
            return service.get("type") == "oneshot" or missing_count <= sum(instance["index"] >= 20_000_000 and service["replace"] != "always" for instance in instances)
        return [name for name in self.list_admitted_names() if not is_served(name)]

    def check_liveness(self):
        for name in list(self.faults):
            self.heal_machine(name)
        for arguments in (["resume"], ["budget", "set", "site", 600], ["start", "region"]):
            self.run_command(*arguments)
        self.apply_model(copy.deepcopy(self.model), "--stop-removed")
        if not poll_until(lambda: not self.list_unserved_names(), 70, 1) and (names := self.list_unserved_names()):
            self.check_daemons()
            raise CaseFailure(f"G5: {names} not served\n{self.cluster.run_lumen('status').stdout}" + "\n".join(map(self.cluster.get_explanation, names)))
        self.record_step("served")

    def check_daemons(self):
        exited = [name for name, process in self.cluster.node_processes.items() if process.poll() is not None]
        exited += [name for name, machine in self.cluster.machines.items() if name not in self.faults and machine.agent_process.poll() is not None]
        require(not exited, f"{exited} exited")

    def check_launches(self):
        launches, latest, violations = [Launch(*line.split()) for line in (self.cluster.directory / "launches").read_text().splitlines()], {}, []
        for launch in launches:
            previous, is_replacement = latest.get((launch.service, launch.machine)), int(launch.index) >= 20_000_000
            if launch.lock_state != "exclusive":
                violations.append(f"G3: {launch}")
            if previous and not is_replacement:
                first = max(index for index, activation in enumerate(self.activations) if activation[1] < float(previous.seconds) - 3 or not index)
                models = [model for begin_time, _, model in self.activations[first:] if begin_time < float(launch.seconds)]
                if all(launch.machine in self.list_machines(model, launch.service) and model["services"][launch.service]["replace"] != "always" for model in models):
                    if launch.directory != previous.directory:
                        violations.append(f"IN2: {previous} then {launch}")
                    if launch.kind == "prepare" and launch.boot == previous.boot:
                        violations.append(f"PR2: {previous} then {launch}")
            if not is_replacement:
                latest[launch.service, launch.machine] = launch
        counts = collections.Counter((launch.directory, launch.generation, launch.kind) for launch in launches)
        violations += [f"BR3: {key}" for key, count in counts.items() if count > 1]
        violations += [f"panic in {path.name}" for path in self.cluster.directory.glob("*.log") if re.search("panic|fatal error", path.read_text(errors="replace"))]
        violations += [line for line in (self.cluster.directory / "instances.txt").read_text().splitlines() if "bind_failed" in line]
        require(not violations, "\n".join(violations))
        return f"{len(launches)} launches and {len(self.activations)} plans, no violation"

    def run(self):
        run_system_command("gcc", "-O1", "-DBINDS_MACHINE_ADDRESS", "-o", self.cluster.directory / "instance", Path(__file__).with_name("load_instance.c"))
        (self.cluster.directory / "instances.txt").touch()
        self.write_manifest(self.model)
        self.cluster.initialize()
        self.cluster.restore_power()
        self.check_liveness()
        deadline = read_clock() + DURATION_SECONDS
        weights = {self.step_apply: 8, self.step_rollback: 2, self.step_move: 2, self.step_control: 4, self.step_machine_fault: 3, self.step_ledger_fault: 1, self.step_inspect: 2}
        while read_clock() < deadline:
            for step in self.rng.choices(list(weights), list(weights.values()), k=20):
                step()
                time.sleep(self.rng.choice([0, 0.3, 1.5]))
                self.check_daemons()
            self.check_liveness()
        return self.check_launches()


def check_seed(cluster, seed):
    try:
        return ManifestRun(cluster, seed).run()
    finally:
        if output_directory := os.environ.get("OUTPUT_DIRECTORY"):
            shutil.copytree(cluster.directory, f"{output_directory}/seed{seed}", ignore=shutil.ignore_patterns("cluster", "boot-id-*"), dirs_exist_ok=True)


if __name__ == "__main__":
    run_cases({f"seed{seed}": functools.partial(check_seed, seed=int(seed)) for seed in os.environ.get("SEEDS", "1").split(",")})
