#!/usr/bin/env python3
"""DI6, DI8, LM6: the target of each SRV answer resolves, also for a replacement whose machine a plan has removed. Needs dig.

m1 is fenced, and web/0 is replaced on the spare m4. A manifest then omits m4, where it declares nothing. The control keeps m4.
"""
from functools import partial

from plan_cases import *


def write_machines(cluster, machine_names):
    write_plan(cluster, [{"name": "web", "port": 5000, "machines": ["m1"], "replace": "always"}], machine_names)
    for machine in cluster.manifest["machines"]:
        machine.update(spare_slots=int(machine["name"] == "m4"), address=f"127.25.1.{machine['name'][1:]}")
    cluster.save_manifest()


def query_dns(name, record_type):
    return subprocess.run(["dig", "@127.25.1.5", "-p", "7453", "+short", name, record_type], text=True, capture_output=True, check=True).stdout.split()


def check_target(cluster, is_triggered):
    write_machines(cluster, ["m1", "m2", "m3", "m4", "m5"])
    cluster.initialize()
    cluster.restore_power()
    wait_for_endpoints(cluster, "web", ["m1:5000"], 90, "m5")
    cluster.machines["m1"].cut_power()
    fence_machine(cluster, "m1")
    wait_for_endpoints(cluster, "web", ["m4:5000"], 60, "m5")
    write_machines(cluster, ["m1", "m2", "m3" if is_triggered else "m4", "m5"])
    cluster.manifest["machines"][1]["spare_slots"] = 1
    cluster.save_manifest()
    output = " ".join(run_change(cluster, "apply", cluster.manifest_path).stdout.split())
    time.sleep(6)
    if not poll_until(lambda: (answer := query_dns("web.service.lumen.", "SRV")) and query_dns(answer[-1], "A"), 20, 2):
        answer = query_dns("web.service.lumen.", "SRV")
        raise CaseFailure(f"the SRV answer is {answer}, and its target has no A record; HTTP lists {list_endpoints(cluster, 'web', 'm5')}; apply printed: {output}")
    return "the SRV target resolves"


run_cases({"trigger": partial(check_target, is_triggered=True), "control": partial(check_target, is_triggered=False)})
