#!/usr/bin/env python3
"""Runs load.py on 3 ledger nodes and 5 machines, where most faults and plan changes meet a replacement or a stop.

It takes the environment of load.py.
"""
from load import *

MACHINE_COUNT = 5


class SmallLoadRun(LoadRun):
    def build_model(self, rng):
        machines = [Region.build_machine(number, RACKS[number % 3]) | {"max_starts": 2, "idle_watts": 1, "spare_slots": 3} for number in range(1, MACHINE_COUNT + 1)]
        names, local_network = [machine["name"] for machine in machines], {"service": "netd", "scope": "machine"}
        counts_and_services = [
            (4, {"name": "api", "depends_on": ["db", local_network, {"service": "cache", "kind": "soft"}], "min_ready": 2, "soft_timeout": "10s"}),
            (5, {"name": "netd", "min_ready": 1}),
            (4, {"name": "cache", "depends_on": [local_network], "min_ready": 2, "max_starts": 2, "warmup": "500ms"}),
            (3, {"name": "db", "depends_on": ["lock", "setup"], "min_ready": 2, "max_dependent_starts": 3}),
            (3, {"name": "front", "depends_on": ["api"], "min_ready": 3, "replace": "always"}),
            (2, {"name": "crashing", "depends_on": ["single1"], "min_ready": 1}),
            (5, {"name": "lock", "min_ready": 3, "start_together": True}),
            (3, {"name": "setup", "min_ready": 2, "type": "oneshot"}),
            (1, {"name": "single1", "min_ready": 1}),
            (1, {"name": "single2", "min_ready": 1, "depends_on": ["db"], "replace": "after_fence"}),
            (4, {"name": "fenced", "min_ready": 4, "replace": "after_fence"}),
            (1, {"name": "refused1", "min_ready": 1, "depends_on": ["refused2"]}),
            (1, {"name": "refused2", "min_ready": 1, "depends_on": ["refused1"]}),
        ]
        return self.region.build_manifest(0, 3) | {
            "machines": machines, "services": [service | {"placement": self.place_instances(rng.sample(names, count))} for count, service in counts_and_services],
            "domains": [{"name": "site", "budget_watts": 330}] + [{"name": rack, "parent": "site", "budget_watts": 190} for rack in RACKS]}

    def list_method_names(self, prefix, variable):
        return [name for name in super().list_method_names(prefix, variable) if "machine" not in name and name not in ("replace_node", "full_link")]

    def operate_resize(self, rng):
        model, service, names = self.copy_model(rng.choice(["api", "cache", "front", "fenced"]))
        count = service["min_ready"] + rng.randint(0, 2)
        kept = [placement for placement in service["placement"] if rng.random() > 0.15][:count]
        service["placement"] = kept + self.place_instances(rng.choices(names, k=count - len(kept)))
        rng.shuffle(service["placement"])
        self.change_plan(model)

    def operate_budget(self, rng):
        self.run_operator_command("budget", "set", "rack3", rng.choice([100, 150, 190]))

    def operate_change_under_stop(self, rng):
        target = rng.choice(["db", "front", "single1", "fenced", "api"])
        self.run_operator_command("stop", target)
        for _ in range(2):
            rng.choice([self.operate_resize, self.operate_place_single, self.operate_change_domain])(rng)
        time.sleep(4)
        self.repeat_operator_command("start", "region")

    def operate_stop(self, rng):
        super().operate_stop(rng)
        self.repeat_operator_command("start", "region")

    def choose_daemons(self, rng):
        nodes, agents = list(self.region.nodes.values()), self.list_agents()
        return rng.choice([[self.region.find_leader() or nodes[0]]] * 2 + [rng.sample(nodes, 1), rng.sample(nodes, 2)] + [rng.sample(agents, count) for count in (1, 1, 1, 1, 2, 3)])

    def inject_long_power_cut(self, rng, daemons, seconds):
        self.inject_power_cut(rng, daemons, seconds + 10)

    def inject_fence(self, _, daemons, seconds):
        if (daemon := daemons[0]).role == "agent":
            begin_time = read_clock()
            daemon.host.power_off()
            self.region.record_event("power_off", name=daemon.name, begin_time=begin_time)
            time.sleep(6)
            self.run_operator_command("fence", daemon.name, "--timeout", "3s")
            time.sleep(seconds)
            daemon.host.power_on()


def check_small_load(region):
    SmallLoadRun(region).run()
    violation_count = checker.print_results(checker.check_record(checker.Record(region.directory)))
    panic_logs = [path.name for path in region.directory.glob("*.log") if "panic" in path.read_text(errors="replace")]
    require(violation_count == 0 and not panic_logs, f"{violation_count} violations; panics in {panic_logs}")
    return "no violation"


if __name__ == "__main__":
    run_cases({f"seed{SEED}": check_small_load}, FAULT_SECONDS + 600)
