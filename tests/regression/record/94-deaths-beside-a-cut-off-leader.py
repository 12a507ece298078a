#!/usr/bin/env python3
"""A leader that is cut off from all machines leaves their suspension to its successor, also if some of them die at that moment.

The relay candidates are m1, m4 and m7. In the control no machine dies.
"""
from testbed import *


def check_answers(region, dead_names):
    region.start(9)
    time.sleep(8)  # a leader transfers its office only after 5 s
    leader, sampler = region.wait_for_leader(), AnswerSampler(region, "m2")
    region.set_partition("leader", [leader], region.agents.values())
    run_parallel(Host.power_off, [region.agents[name].host for name in dead_names])
    healthy_names = set(region.agents) - set(dead_names)
    time.sleep(12)
    wait_until(lambda: region.list_machines("m2") == healthy_names, 20, "the answers do not list exactly the healthy machines")
    omitted_names = {name for _, machines in list(sampler.samples) if machines is not None for name in healthy_names - machines}
    require(not omitted_names, f"answers omitted the healthy machines {sorted(omitted_names)}")
    return "no answer omitted a healthy machine"


run_cases({"deaths": lambda region: check_answers(region, ["m5", "m6", "m8", "m9"]), "control": lambda region: check_answers(region, [])})
