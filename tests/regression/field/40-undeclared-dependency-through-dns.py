#!/usr/bin/env python3
"""redis-cli finds an undeclared Redis through the system's resolver, and the region must recover unattended.

app writes a key to store.service.lumen before it serves. Port 53 is redirected to the agent, or Unbound forwards the zone, which hides the client.
cycle: app retries, and store has a soft edge to app. Expected: all are ready within 180 s, which is before soft_timeout.
exit: app exits and has 2 attempts, and store waits 30 s for a oneshot. Expected: app starts again once store is ready.
In each, the only observed edge is that from app to store, although a bystander starts beside one instance of app.
A variant with "failover" kills the leader 5 s after the first launch of app, before that of store. It needs nft, unbound and redis-server.
"""

import sys
from functools import partial

sys.dont_write_bytecode = True
from harness import *

TIMEOUT_SECONDS, MACHINE_NAMES = 180, ("m1", "m2", "m3")
WRITE_KEY = 'redis-cli -h store.service.lumen set "$LUMEN_MACHINE" written'
SERVE = 'exec redis-server --bind "$LUMEN_ADDRESS" --port "$LUMEN_PORT" --save "" --protected-mode no'
UNBOUND_SETTINGS = """server:
  interface: {address}
  access-control: 127.0.0.0/8 allow
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
  module-config: iterator
  do-not-query-localhost: no
  infra-host-ttl: 1
forward-zone:
  name: lumen.
  forward-addr: {address}@7453
  forward-no-cache: yes
  forward-tcp-upstream: yes
"""


def boot_with_resolver(machine, uses_forwarder):
    machine.boot(start_agent=False)
    path = machine.cluster.directory / f"{machine.name}-resolv.conf"
    path.write_text(f"nameserver {machine.address}\n")
    run_system_command(*machine.build_namespace_command("mount", "--bind", path, "/etc/resolv.conf"))
    if uses_forwarder:
        path.with_suffix(".unbound").write_text(UNBOUND_SETTINGS.format(address=machine.address))
        machine.start_process("unbound", "-d", "-c", path.with_suffix(".unbound"))
    else:
        run_system_command("nft", "add table ip lumen; add chain ip lumen output { type nat hook output priority -100; }; "
                           f"add rule ip lumen output ip daddr {machine.address} udp dport 53 dnat to {machine.address}:7453")
    machine.start_agent()


def list_services(has_cycle, start_estimate):
    app = {"name": "app", "port": 7001, "machines": ["m1", "m2"], "min_ready": 2, "start_estimate": start_estimate}
    store = {"name": "store", "port": 6379, "machines": ["m3"], "command": build_shell_command(SERVE)}
    bystander = {"name": "bystander", "port": 7002, "start_estimate": "10s", "command": build_shell_command(f"sleep 10; {SERVE}")}
    if has_cycle:
        return [app | {"command": build_shell_command(f"until {WRITE_KEY}; do sleep 1; done; {SERVE}")},
                store | {"depends_on": [{"service": "app", "kind": "soft"}]}, bystander]
    return [app | {"max_attempts": 2, "command": build_shell_command(f"{WRITE_KEY} && {SERVE}")}, store | {"depends_on": ["restore"]}, bystander,
            {"name": "restore", "type": "oneshot", "machines": ["m3"], "start_estimate": "30s", "command": build_shell_command("sleep 30")}]


def check_recovery(has_cycle, uses_forwarder, kills_leader, cluster):
    services = list_services(has_cycle, "15s" if kills_leader else "1s")
    cluster.start(services, MACHINE_NAMES, excluded_machines=MACHINE_NAMES)
    for machine in cluster.machines.values():
        boot_with_resolver(machine, uses_forwarder)
    prepare_until(lambda: cluster.list_events("app"), 40, "app was not launched")
    start_seconds = read_clock()
    if kills_leader:
        time.sleep(5)
        cluster.kill_node(cluster.wait_for_leader())
        require(not cluster.list_events("store"), "store was launched before the leader was killed")
    cluster.wait_for_ready_count(len(services) + 1, TIMEOUT_SECONDS)
    seconds = read_clock() - start_seconds
    values = subprocess.check_output(["redis-cli", "-h", cluster.machines["m3"].address, "mget", "m1", "m2"], text=True).split()
    require(values == ["written"] * 2, f"store has the values {values}, expected one of each instance of app")
    observed = json.loads(cluster.run_lumen("dependencies", "--json").stdout or "{}").get("observed") or []
    edges = [(edge["service"], edge["dependency"]) for edge in observed]
    require(edges == [("app", "store")], f"the observed edges are {edges}, expected that from app to store")
    return f"all ready {seconds:.0f} s after the first launch of app, and after {len(cluster.list_events('app'))} launches"


run_variants({f"{case}-{path}{suffix}": partial(check_recovery, case == "cycle", path == "forwarded", bool(suffix))
              for case in ("cycle", "exit") for path in ("redirected", "forwarded") for suffix in ("", "-failover")})
