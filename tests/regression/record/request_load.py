#!/usr/bin/env python3
"""Repeats controls at every node while a minority of the nodes has faults, and checks the record against API2, BR4, CO1, CO2 and CO7.

Environment: SEEDS (comma-separated; 1), ROUND_COUNT (12), LEDGER_SIZE (5), FAULTS (comma-separated; default all). It needs $LUMEN.
"""
import collections
import random
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "ledger"))
from ledger_cases import *
import cases

cases.CASE_TIMEOUT_SECONDS = 1200
MAX_OUTAGE_SECONDS = 45
Reply = collections.namedtuple("Reply", "request_id budget send_time receive_time status ledger_index")


class RequestRun:
    def __init__(self, cluster, seed):
        self.cluster, self.rng, self.replies, self.is_finished, self.rounds = cluster, random.Random(seed), [], False, []

    def send_requests(self, client_index):
        rng, requests = random.Random(client_index), []
        while not self.is_finished:
            request_id, budget = f"{client_index}-{len(requests)}", rng.randrange(10**7, 10**8)
            if requests and rng.random() < 0.3:
                request_id, earlier_budget = rng.choice(requests)
                budget = rng.choice([budget, earlier_budget])
            else:
                requests.append((request_id, budget))
            body = {"action": "set_budget", "target": "site", "budget_milliwatts": budget, "reason": request_id, "request_id": request_id}
            for name in rng.sample(NODE_NAMES, len(NODE_NAMES)):
                send_time = read_clock()
                status, result = call_node(self.cluster, name, "/v1/controls", body, 12 if client_index == 0 else 2)
                self.replies.append(Reply(request_id, budget, send_time, read_clock(), status, result.get("ledger_index")))
            time.sleep(0.3)

    def start_node(self, name):
        self.cluster.start_node(name, ["setpriv", "--regid", 5000 + NODE_NAMES.index(name), "--clear-groups", "--pdeathsig", "KILL"])

    def inject_kill(self, name, stack):
        self.cluster.kill_node(name)
        stack.callback(self.start_node, name)

    def inject_restart(self, name, _):
        self.cluster.kill_node(name)
        self.start_node(name)

    def inject_pause(self, name, stack):
        self.cluster.node_processes[name].send_signal(signal.SIGSTOP)
        stack.callback(self.cluster.node_processes[name].send_signal, signal.SIGCONT)

    def inject_hung_disk(self, name, stack):
        stack.enter_context(freeze_disk(get_node_directory(self.cluster, name)))

    def inject_slow_syncs(self, name, stack):
        stack.callback(delay_system_calls(self.cluster.node_processes[name].pid, "fsync,fdatasync", 4.8).terminate)

    def inject_packet_loss(self, name, stack):
        """Drops the node's Raft packets above a size that heartbeats do not reach."""
        table = f"faults{NODE_NAMES.index(name)}"
        rule = f"meta skgid {5000 + NODE_NAMES.index(name)} tcp dport 7400 meta length > {self.rng.choice([0, 260, 260])} drop"
        run_system_command("nft", f"table ip {table} {{ chain egress {{ type filter hook output priority 0; {rule}; }}; }}")
        stack.callback(run_system_command, "nft", f"delete table ip {table}")

    def require_commit(self):
        begin_time = read_clock()
        has_committed = poll_until(lambda: any(reply.status == 200 and reply.ledger_index > self.last_index and reply.send_time > begin_time for reply in self.replies[-200:]), MAX_OUTAGE_SECONDS)
        self.rounds.append(f"wait={read_clock() - begin_time:.1f}")
        require(has_committed, f"no commit for {MAX_OUTAGE_SECONDS} s after {self.rounds[-12:]}: {describe_node_problems(self.cluster)}")

    def run_round(self):
        faults = os.environ.get("FAULTS", ",".join(name[7:] for name in dir(self) if name.startswith("inject_"))).split(",")
        with contextlib.ExitStack() as stack:
            faulty_names = []
            while 2 * len(faulty_names) + 2 < len(NODE_NAMES):
                leader, others = find_leader(self.cluster), [name for name in NODE_NAMES if name not in faulty_names]
                name, fault = leader if leader in others and self.rng.random() < 0.7 else self.rng.choice(others), self.rng.choice(faults)
                self.rounds.append(f"{fault}:{name}{'(leader)' * (name == leader)}")
                getattr(self, f"inject_{fault}")(name, stack)
                faulty_names += [name] * (fault != "restart")
                time.sleep(self.rng.choice([0, 0.5, 2, 14]))
            self.last_index = max((reply.ledger_index for reply in self.replies if reply.status == 200), default=0)
            self.require_commit()
        self.rounds.append("healed")
        time.sleep(self.rng.choice([1, 6]))
        require(all(process.poll() is None for process in self.cluster.node_processes.values()), f"a node exited after {self.rounds[-12:]}")

    def check_record(self):
        events = wait_until(lambda: (result := json.loads(self.cluster.run_lumen("events", "--json").stdout))["is_current"] and result, 60, "no current events")["events"]
        indexes_by_id = collections.defaultdict(list)
        for event in events:
            indexes_by_id[event["reason"]].append(event["ledger_index"])
        require(all(len(indexes) == 1 for indexes in indexes_by_id.values()), "a request took effect twice")
        acknowledged, budgets_by_id, send_times, receive_times = [reply for reply in self.replies if reply.status == 200], {}, {}, {}
        for reply in self.replies:
            send_times.setdefault(reply.request_id, reply.send_time)
        for reply in acknowledged:
            require(indexes_by_id[reply.request_id] == [reply.ledger_index], f"{reply} has the events {indexes_by_id[reply.request_id]}")
            require(budgets_by_id.setdefault(reply.request_id, reply.budget) == reply.budget, f"two bodies were acknowledged: {reply}")
            receive_times.setdefault(reply.request_id, reply.receive_time)
        for reply in self.replies:
            require(reply.status != 409 or budgets_by_id.get(reply.request_id) != reply.budget, f"a repeat was refused: {reply}")
        latest_send_time = 0
        for request_id in sorted(receive_times, key=indexes_by_id.get):
            is_same_entry = latest_send_time and indexes_by_id[request_id] == latest_index
            require(is_same_entry or receive_times[request_id] > latest_send_time, f"{request_id} follows a later request in the ledger")
            if send_times[request_id] > latest_send_time:
                latest_send_time, latest_index = send_times[request_id], indexes_by_id[request_id]
        require(len(self.cluster.list_events()) == 5, f"{len(self.cluster.list_events())} starts of 5 instances")
        return f"{dict(collections.Counter(reply.status for reply in self.replies))} {' '.join(self.rounds)}"

    def run(self):
        run_system_command("ip", "link", "set", "lo", "mtu", 9000)
        self.cluster.write_manifest([{"name": "app", "machines": list_machine_names(5)}], list_machine_names(5))
        self.cluster.initialize()
        for name in NODE_NAMES:
            mount_own_disk(get_node_directory(self.cluster, name))
            self.start_node(name)
        for machine in self.cluster.machines.values():
            machine.boot()
        self.cluster.wait_for_ready_count(5, 60)
        clients = [threading.Thread(target=self.send_requests, args=(index,), daemon=True) for index in range(3)]
        for client in clients:
            client.start()
        for _ in range(int(os.environ.get("ROUND_COUNT", 12))):
            self.run_round()
        self.is_finished = True
        for client in clients:
            client.join()
        return self.check_record()


if __name__ == "__main__":
    set_node_count(int(os.environ.get("LEDGER_SIZE", 5)))
    run_cases({f"seed{seed}": functools.partial(lambda cluster, seed: RequestRun(cluster, seed).run(), seed=int(seed)) for seed in os.environ.get("SEEDS", "1").split(",")})
