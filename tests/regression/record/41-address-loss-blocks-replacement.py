#!/usr/bin/env python3
"""A replacement must start once a passing network fault of its machine has ended (G5, LM1, OP1).

m9 has the only spare slot. It reaches its relay and no ledger node when it gets a replacement, and then lacks its address for 3 s.
"""
from testbed import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 45))


def check_replacement(region, loses_address):
    manifest = region.build_manifest(10, 5)
    for machine in manifest["machines"]:
        machine["spare_slots"] = int(machine["name"] == "m9")
    manifest["services"].append({"name": "auth", "machines": ["m10"], "replace": "after_fence", "command": ["sleep", "10000"],
                                 "start_estimate": "1s", "start_timeout": "10s"})
    region.initialize(manifest)
    region.power_on()
    wait_until(lambda: region.list_machines("m2", "auth"), 20, "auth is not listed")
    agent, host = region.agents["m9"], region.agents["m9"].host
    region.agents["m10"].host.power_off()
    region.set_partition("m9", [agent], list(region.nodes.values()))
    wait_until(lambda: not region.run_lumen("fence", "m10", "--reason", "powered off").returncode, 30, "lumen fence m10 is refused", 1)
    wait_until(lambda: "creates" in region.run_lumen("events").stdout, 30, "no replacement is created", 0.5)
    time.sleep(2)
    if loses_address:
        run_command(*host.build_command("ip", "address", "flush", "dev", "eth0"))
        time.sleep(3)
        run_command(*host.build_command("ip", "-batch", "-"), stdin=f"address add {host.address}/32 dev eth0\n"
                    f"route replace {ROUTER_ADDRESS}/32 dev eth0\nroute replace 10.21.0.0/24 via {ROUTER_ADDRESS}\n")
    region.set_partition("m9")
    is_listed = poll_until(lambda: region.list_machines("m2", "auth") == {"m9"}, TIMEOUT_SECONDS, 0.5)
    require(is_listed, f"{TIMEOUT_SECONDS} s after the fault, auth is not ready. lumen explain auth: {' '.join(region.run_lumen('explain', 'auth').stdout.split())}")
    return "the replacement on m9 is listed"


run_cases({"trigger": lambda region: check_replacement(region, True), "control": lambda region: check_replacement(region, False)})
