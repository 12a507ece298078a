#!/usr/bin/env python3
"""Runs random stops, starts, plan changes and faults, and checks the instances' own start events against CT4, HA7 and G5.

Environment: SEEDS (comma-separated; 1), STEP_COUNT (40), LEDGER_SIZE (3). It needs $LUMEN.
"""
import functools
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "ledger"))
from ledger_cases import *
import cases

cases.CASE_TIMEOUT_SECONDS = 1200
MACHINE_NAMES = list_machine_names(8)
DEPENDENTS = {"db": ["db", "api"], "api": ["api"], "cache": ["cache"], "job": ["job"]}
LAUNCH_SECONDS = 1.5  # from a grant that precedes a stop to its start event


class ControlRun:
    def __init__(self, cluster, seed):
        self.cluster, self.rng, self.steps, self.port = cluster, random.Random(seed), [], 5000
        self.placements = {name: self.rng.sample(MACHINE_NAMES, 3) for name in DEPENDENTS}
        self.stops, self.hold_intervals = {}, []  # by (service, machine): [acknowledgement time, whether the machine may have been silent]
        self.silence_end_times = {}

    def write_manifest(self):
        dependencies = {"api": ["db", {"service": "cache", "kind": "soft"}], "job": [{"service": "cache", "kind": "soft", "scope": "machine"}]}
        self.cluster.write_manifest([
            {"name": name, "machines": machines, "min_ready": 1, "port": self.port + index, "soft_timeout": "3s", "depends_on": dependencies.get(name, []),
             "probe": {"tcp": True, "interval": "1s"}, "command": build_python_command()} for index, (name, machines) in enumerate(self.placements.items())], MACHINE_NAMES)

    def list_instances(self):
        return [(name, machine) for name, machines in self.placements.items() for machine in machines]

    def choose_target(self):
        service, machine = self.rng.choice(self.list_instances())
        return self.rng.choice([
            (f"service/{service}", lambda instance: instance[0] in DEPENDENTS[service]),
            (f"service/{service}", lambda instance: instance[0] in DEPENDENTS[service]),
            (f"machine/{machine}", lambda instance: instance[1] == machine), ("region", lambda _: True)])

    def end_stops(self, is_ended):
        for instance in [instance for instance in self.stops if is_ended(instance)]:
            self.hold_intervals.append((instance, self.stops.pop(instance)[0], read_clock()))

    def run_command(self, *arguments):
        wait_until(lambda: self.cluster.run_lumen(*arguments, "--reason", "load").returncode == 0, 60, f"lumen {arguments} failed")

    def step_stop(self):
        target, covers = self.choose_target()
        self.run_command("stop", target)
        for instance in filter(covers, self.list_instances()):
            may_be_silent = read_clock() < self.silence_end_times.get(instance[1], 0)
            self.stops[instance] = [self.stops.get(instance, [read_clock()])[0], may_be_silent]
        return target

    def step_start(self):
        target, covers = self.choose_target()
        self.end_stops(covers)
        self.run_command("start", target)
        return target

    def step_change_ports(self):
        self.port += 10
        self.write_manifest()
        result = self.cluster.run_lumen("apply", self.cluster.manifest_path, "--stop-removed", "--allow-removal", "--reason", "load")
        return result.stdout[-200:] if result.returncode else ""

    def reboot_machines(self, names, restarts_ledger):
        """A stop that was given during a possible silence may outlast one boot (ledger/74), so it is ended explicitly."""
        cluster = self.cluster
        uncertain = [instance for instance, stop in self.stops.items() if stop[1] and instance[1] in names]
        for name in NODE_NAMES if restarts_ledger else ():
            cluster.kill_node(name)
        for name in names:
            cluster.machines[name].cut_power()
        self.end_stops(lambda instance: instance[1] in names)
        time.sleep(self.rng.choice([0, 2, 6]))
        for name in NODE_NAMES if restarts_ledger else ():
            cluster.start_node(name)
        for name in self.rng.sample(names, len(names)):
            cluster.machines[name].boot()
            time.sleep(self.rng.choice([0, 0, 0.7]))
        self.silence_end_times |= {name: read_clock() + 5 for name in (MACHINE_NAMES if restarts_ledger else names)}
        for service, machine in uncertain:
            self.run_command("start", f"{service}/{self.placements[service].index(machine)}")
        return " ".join(names)

    def step_reboot(self):
        return self.reboot_machines(self.rng.sample(MACHINE_NAMES, self.rng.choice([1, 2, 4, 6, 8])), False)

    def step_reboot_with_ledger(self):
        return self.reboot_machines(self.rng.sample(MACHINE_NAMES, self.rng.choice([0, 1, 4, 6, 8])), True)

    def step_kill_leader(self):
        if leader := find_leader(self.cluster):
            self.cluster.kill_node(leader)
            time.sleep(self.rng.choice([0, 3]))
            self.cluster.start_node(leader)

    def step_pause_agents_during_reboot(self):
        paused_names = self.rng.sample(MACHINE_NAMES, 2)
        time.sleep(0.5)
        for name in paused_names:
            self.cluster.machines[name].signal_agent(signal.SIGSTOP)
        time.sleep(5)
        rebooted_names = self.rng.sample([name for name in MACHINE_NAMES if name not in paused_names], self.rng.choice([0, 4, 6]))
        for name in rebooted_names:
            self.cluster.machines[name].cut_power()
        uncertain = [instance for instance, stop in self.stops.items() if stop[1] and instance[1] in rebooted_names]
        self.end_stops(lambda instance: instance[1] in rebooted_names)
        for name in rebooted_names:
            self.cluster.machines[name].boot()
        time.sleep(4)
        for name in paused_names:
            self.cluster.machines[name].signal_agent(signal.SIGCONT)
        self.silence_end_times |= {name: read_clock() + 5 for name in paused_names + rebooted_names}
        for service, machine in uncertain:
            self.run_command("start", f"{service}/{self.placements[service].index(machine)}")
        return f"paused {paused_names} rebooted {rebooted_names}"

    def list_differences(self):
        answers = {name: self.cluster.look_up(name, "m1") for name in self.placements}
        listed = {(name, instance["machine"]) for name, instances in answers.items() for instance in instances or []}
        expected = {instance for instance in self.list_instances() if instance not in self.stops}
        if not any(name == "db" for name, _ in expected):  # api may be running or waiting
            expected, listed = ({instance for instance in instances if instance[0] != "api" or instance in self.stops} for instances in (expected, listed))
        return [f"missing {instance}" for instance in expected - listed] + [f"listed despite a stop {instance}" for instance in listed - expected]

    def check_record(self):
        history = "\n".join(self.steps[-12:])
        is_settled = poll_until(lambda: not self.list_differences(), 45, 0.5)
        require(is_settled, f"{self.list_differences()}\n{history}\n{self.cluster.run_lumen('status').stdout}")
        for instance, begin_time, end_time in self.hold_intervals + [(instance, stop[0], read_clock()) for instance, stop in self.stops.items()]:
            starts = [event for event in self.cluster.list_events(instance[0]) if event["machine"] == instance[1] and begin_time + LAUNCH_SECONDS < event["seconds"] < end_time]
            require(not starts, f"{starts} during the stop of {begin_time:.1f}\n{history}")
        keys = [(event["service"], event["machine"], event["generation"]) for event in self.cluster.list_events()]
        require(len(keys) == len(set(keys)), "an instance started twice in one generation")
        require(all(process.poll() is None for process in self.cluster.node_processes.values()), "a ledger node exited")

    def run(self):
        self.write_manifest()
        self.cluster.initialize()
        self.cluster.restore_power()
        self.check_record()
        names = [name for name in dir(self) if name.startswith("step_")] + ["step_stop", "step_stop", "step_start"]
        for _ in range(int(os.environ.get("STEP_COUNT", 40))):
            name, begin_time = self.rng.choice(names), read_clock()
            self.steps.append(f"{begin_time:.1f} {name} {getattr(self, name)() or ''}")
            if self.rng.random() < 0.5:
                self.check_record()
        self.check_record()
        return f"{len(self.cluster.list_events())} starts and {len(self.hold_intervals)} stop intervals, no violation"


if __name__ == "__main__":
    set_node_count(int(os.environ.get("LEDGER_SIZE", 3)))
    run_cases({f"seed{seed}": functools.partial(lambda cluster, seed: ControlRun(cluster, seed).run(), seed=int(seed)) for seed in os.environ.get("SEEDS", "1").split(",")})
