#!/usr/bin/env python3
"""Machines that can reach the ledger must stay in answers while all of their relay candidates cannot (CL1).

There are 9 machines, whose relay candidates are m1, m4 and m7. In the control m7 keeps its path.
"""
from testbed import *

CANDIDATES = ("m1", "m4", "m7")


def check_partition(region, cut_names):
    region.start(9)
    time.sleep(12)
    sampler = AnswerSampler(region, "m2")
    region.set_partition("candidates", list(region.nodes.values()), [region.agents[name] for name in cut_names])
    time.sleep(15)
    healthy, suspension_count = set(region.agents) - set(CANDIDATES), region.count_suspensions()
    omitted = {name for _, machines in sampler.samples if machines is not None for name in healthy - machines}
    detail = f"{suspension_count} suspensions; answers omitted the healthy machines {sorted(omitted)}"
    require(suspension_count <= len(cut_names) and not omitted, detail)
    return detail


run_cases({"trigger": lambda region: check_partition(region, CANDIDATES), "control": lambda region: check_partition(region, CANDIDATES[:2])})
