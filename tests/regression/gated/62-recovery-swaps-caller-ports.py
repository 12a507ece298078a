#!/usr/bin/env python3
"""BR6, G7: in a recovery, discovery must not list a port whose task has not started, or has exited.

The plan has web on port 8001 of m1. The scheduler has since added a task on 8002, which calls first.
The operator applies the plan with both ports, as docs/gated.md advises. Then the task of 8001 exits.
In the control the task of 8001 calls first.
"""
from gated_cases import *


def check_ports(cluster, first_port, second_port):
    instances_path = cluster.directory / "instances.csv"
    instances_path.write_text("service,machine,port\nweb,m1,8001\n")
    cluster.start([build_gated_service("web", [], probe={"tcp": True} | FAST_PROBE)], ("m1", "m2", "m3"), instances_file="instances.csv")
    machine = cluster.machines["m1"]
    prepare_until(lambda: cluster.look_up("web", "m1") is not None, 60, "m1 gives no answer")

    def list_ports():
        return sorted(instance["port"] for instance in cluster.look_up("web", wait="3s"))

    tasks = {first_port: machine.start_task("web", f"web-{first_port}", first_port)}
    time.sleep(8)
    unserved_ports = [port for port in list_ports() if not is_listening(machine.address, port)]
    tasks[second_port] = machine.start_task("web", f"web-{second_port}", second_port)
    instances_path.write_text("service,machine,port\nweb,m1,8001\nweb,m1,8002\n")
    apply_manifest(cluster)
    prepare_ready_count(cluster, 2)
    kill_process(tasks[8001])
    time.sleep(15)
    final_ports = list_ports()
    require(not unserved_ports and final_ports == [8002],
            f"listed before anything listened there: {unserved_ports}; with the correct plan, 15 s after the exit of 8001: {final_ports}, expected [8002]")
    return "only ports with a listener are listed"


run_cases({"trigger": lambda cluster: check_ports(cluster, 8002, 8001), "control": lambda cluster: check_ports(cluster, 8001, 8002)})
