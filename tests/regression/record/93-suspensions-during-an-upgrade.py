#!/usr/bin/env python3
"""During the rolling upgrade from b72c9077, whose views hold no confirmed machines, every agent keeps answering and omits a suspended machine.

$LUMEN_THIRD_RELEASE is the `lumen` of that commit. Without it the script builds one. The relay candidates are m1, m4 and m7, and m9 is suspended at each step.
m2 runs the present build from the second step on, and m3 runs the release until the last.
"""
from testbed import *

RELEASE_COMMIT, INSTANCES_PER_MACHINE, MAX_LISTING_SECONDS = "b72c9077", 16, 9
OBSERVER_NAMES = ["m2", "m3"]


def build_release(directory):
    archive = subprocess.run(["git", "-C", os.environ["LUMEN_SOURCE"], "archive", RELEASE_COMMIT], check=True, stdout=subprocess.PIPE).stdout
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    subprocess.run(["go", "build", "-o", "release", "./cmd/lumen"], cwd=directory, check=True)
    return f"{directory}/release"


def restart_daemons(region, daemons):
    for daemon in daemons:
        daemon.kill(signal.SIGTERM)
        daemon.start()
        time.sleep(3)
    region.wait_for_leader()


def check_suspension(region, step, paused_relay_name=None):
    """With paused_relay_name, the observers change their relay while m9 is suspended, and change back after its confirmation."""
    def await_count(expected_count, timeout_seconds):
        def list_counts():
            return [region.look_up(name)[1].get("ready_count") for name in OBSERVER_NAMES]
        require(poll_until(lambda: list_counts() == [expected_count] * 2, timeout_seconds), f"{step}: ready_count is {list_counts()}, expected {expected_count}")

    await_count(9 * INSTANCES_PER_MACHINE, 15)
    samplers, pause_time = [AnswerSampler(region, name) for name in OBSERVER_NAMES], read_clock()
    region.agents["m9"].pause()
    await_count(8 * INSTANCES_PER_MACHINE, MAX_LISTING_SECONDS)
    unlisted_time = read_clock()
    if paused_relay_name:
        region.agents[paused_relay_name].pause()
        await_count(7 * INSTANCES_PER_MACHINE, MAX_LISTING_SECONDS)
    time.sleep(1)
    for name, sampler in zip(OBSERVER_NAMES, samplers):
        require(sampler.get_last_listing_time("m9") < unlisted_time, f"{step}: {name} listed the suspended machine again")
    region.agents["m9"].resume()
    if paused_relay_name:
        await_count(8 * INSTANCES_PER_MACHINE, 15)
        region.agents[paused_relay_name].resume()
        time.sleep(6)
    await_count(9 * INSTANCES_PER_MACHINE, 15)
    healthy_names = set(region.agents) - {"m9", paused_relay_name}
    for name, sampler in zip(OBSERVER_NAMES, samplers):
        bad_offsets = [send_time - pause_time for send_time, machines in list(sampler.samples) if not healthy_names <= (machines or set())]
        require(not bad_offsets, f"{step}: {len(bad_offsets)} lookups at {name} failed or lacked a healthy machine, from {min(bad_offsets, default=0):.1f} s on")


def check_upgrade(region, release):
    present_binary, region.binary = region.binary, release
    manifest = region.build_manifest(9)
    manifest["services"][0]["machines"] *= INSTANCES_PER_MACHINE
    region.initialize(manifest)
    region.power_on()
    region.binary = present_binary
    restart_daemons(region, region.nodes.values())
    check_suspension(region, "new nodes")
    restart_daemons(region, [region.agents["m2"]])
    check_suspension(region, "an old relay")
    restart_daemons(region, [region.agents["m1"]])
    time.sleep(3)
    check_suspension(region, "a new relay")
    check_suspension(region, "from a new relay to an old one and back", "m1")
    restart_daemons(region, [agent for name, agent in region.agents.items() if name not in ("m1", "m2")])
    check_suspension(region, "new agents")
    return "every lookup was answered and right at each of 5 steps"


with tempfile.TemporaryDirectory() as build_directory:
    release_binary = os.environ.get("LUMEN_THIRD_RELEASE") or build_release(build_directory)
    run_cases({"upgrade": lambda region: check_upgrade(region, release_binary)})
