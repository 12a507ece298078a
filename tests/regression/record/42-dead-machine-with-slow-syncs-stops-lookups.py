#!/usr/bin/env python3
"""With syncs of up to 5 s, lookups must still be answered (CO7, CL2), also when one machine dies.

Syncs take 4 s on all ledger nodes, and an operator keeps one commit in progress, as the reports of a recovery do.
"""
from testbed import *


def check_lookups(region, kills_machine):
    region.start(10, 3)
    time.sleep(11)
    for node in region.nodes.values():
        node.delay_syncs(4)

    def submit_controls():
        while True:
            region.run_lumen("retry", "web", "--reason", "test")
    for _ in range(2):
        threading.Thread(target=submit_controls, daemon=True).start()
        time.sleep(6)
    sampler = AnswerSampler(region, "m2")
    for name in ("m10", "m9", "m8"):
        if kills_machine:
            region.agents[name].host.power_off()
        time.sleep(17.3)
    samples = list(sampler.samples)
    failed_seconds = sum(later[0] - earlier[0] for earlier, later in zip(samples, samples[1:]) if earlier[1] is None)
    detail = f"lookups at m2 failed for {failed_seconds:.1f} s"
    require(failed_seconds < 1, detail)
    return detail


run_cases({"trigger": lambda region: check_lookups(region, True), "control": lambda region: check_lookups(region, False)})
