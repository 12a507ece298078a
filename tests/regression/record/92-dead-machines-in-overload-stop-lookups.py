#!/usr/bin/env python3
"""Dead machines must leave answers within 9 s (G6), and must not stop all lookups for longer than one postponement of 10 s.

There are 9 top-level domains, and so 9 relay groups. m10 to m15 lose power, one every 4 s. m1 is healthy, and answers the lookups.
trigger: the agents of m2 to m9 run for 0.5 s in every 2.2 s, which makes their heartbeats late. on-time and no-deaths are the controls.
"""
from testbed import *

LATE_NAMES = [f"m{number}" for number in range(2, 10)]
DEAD_NAMES = [f"m{number}" for number in range(10, 16)]
MAX_GAP_SECONDS, MAX_LISTING_SECONDS = 10, 9


def throttle_agents(agents):
    while True:
        for action, seconds in ((Daemon.pause, 1.7), (Daemon.resume, 0.5)):
            for agent in agents:
                action(agent)
            time.sleep(seconds)


def check_lookups(region, late_names, dead_names):
    manifest = region.build_manifest(15)
    manifest["domains"] = [{"name": f"feed{number}", "budget_watts": 1000} for number in range(1, 10)]
    manifest["machines"] = [region.build_machine(number, f"feed{number if number < 10 else number - 6}") for number in range(1, 16)]
    region.initialize(manifest)
    region.power_on()
    time.sleep(4)
    threading.Thread(target=throttle_agents, args=([region.agents[name] for name in late_names],), daemon=True).start()
    time.sleep(8)
    begin_time, death_times = read_clock(), {}
    sampler = AnswerSampler(region, "m1")
    for index, name in enumerate(dead_names):
        sleep_until(begin_time + 1 + 4 * index)
        region.agents[name].host.power_off()
        death_times[name] = read_clock()
    sleep_until(begin_time + 38)
    answer_times = [begin_time, *(send_time for send_time, machines in list(sampler.samples) if machines is not None), read_clock()]
    gap_seconds = max(end - begin for begin, end in zip(answer_times, answer_times[1:]))
    listing_seconds = max((sampler.get_last_listing_time(name) - death_time for name, death_time in death_times.items()), default=0)
    detail = f"m1 gave no answer for {gap_seconds:.1f} s in a row; a dead machine was listed for {listing_seconds:.1f} s; {region.count_suspensions()} suspensions"
    require(gap_seconds <= MAX_GAP_SECONDS and listing_seconds <= MAX_LISTING_SECONDS, detail)
    return detail


run_cases({
    "trigger": lambda region: check_lookups(region, LATE_NAMES, DEAD_NAMES),
    "on-time": lambda region: check_lookups(region, [], DEAD_NAMES),
    "no-deaths": lambda region: check_lookups(region, LATE_NAMES, []),
})
