"""Formats the figures as Markdown tables, followed by a summary of at most 1,500 characters."""

from collections.abc import Iterable, Sequence

from common import Json

MESSAGE_COUNT, SUMMARY_LINK_COUNT = 8, 3
CRASH_MESSAGE = 'ERROR "service exited"'


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.3f}" if abs(value) < 10 else f"{value:.1f}"
    return "null" if value is None else str(value)


def format_share(share: float | None, digits: int = 1) -> str:
    return "null" if share is None else f"{share:.{digits}%}"


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    cells = [list(header), ["---"] * len(header), *([format_value(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells)]
    return "\n".join("| " + " | ".join(cell.rjust(width) if index else cell.ljust(width) for index, (cell, width) in enumerate(zip(row, widths))) + " |" for row in cells)


def format_latency(quantiles: Json) -> str:
    return f"p50 {format_value(quantiles['p50'])} p99 {format_value(quantiles['p99'])} s (n={quantiles['count']})"


def format_counts(counts: Json) -> str:
    return ", ".join(f"{name} {count}" for name, count in counts.items())


def format_duration(figures: Json) -> str:
    serving = figures["serving"]
    return format_table(["serving_seconds", "s"], [
        ("Real, from the processes' records", serving["real_seconds"]), ("Real, as lumen status reported it", serving["reported_seconds"]),
        ("Simulated, with the same inputs", serving["simulated_seconds"]), ("The limit: the tight bound, for any schedule and free launches", serving["tight_bound_seconds"]),
        ("The programs' CPU time of the whole run, divided by the machines' CPUs", serving["cpu_bound_seconds"])])


def format_phases(figures: Json) -> list[str]:
    phases, first_launch = figures["phases"], figures["first_launch"]
    requests = {"All lookups of one instance": figures["lookups"]["one_instance"], "Gate to a service's first launch": first_launch["all"],
                "The same, where no limit binds in the simulation": first_launch["no_simulated_limit"], "The same, where none binds in either run": first_launch["no_limit"],
                "The same, simulated": first_launch["simulated"],
                "The same, real minus simulated": first_launch["above_simulated"]}
    return [format_table(["phase of a machine, s", "50%", "90%", "last", "simulated 50%", "90%", "last"],
                         [[phase, *(phases[run][phase][key] for run in phases for key in ("p50", "p90", "max"))] for phase in ("agent_started", "first_launch", "last_instance_ready")]),
            format_table(["request, s", "count", "p50", "p90", "p99", "max"], [[name, *quantiles.values()] for name, quantiles in requests.items()])]


def format_hosts(role: str, hosts: Json) -> list[str]:
    periods = [("Until 90% of the machines were done", hosts["until_90_percent"])] + [(f"{period['begin_seconds']} to {period['end_seconds']} s", period) for period in hosts["periods"]]
    header = [f"{role}: {hosts['host_count']} x {hosts['cpu_count'] // hosts['host_count']} CPUs", *hosts["until_90_percent"]["shares"], "busiest host", "peak Mbit/s sent", "on loopback"]
    return [format_table(header, [[name, *map(format_share, period["shares"].values()), format_share(period["busiest_host_share"]),
                                   period["peak_sent_mbit_s"], period["peak_loopback_mbit_s"]] for name, period in periods]),
            f"Least available memory: {hosts['until_90_percent']['least_available_mib']} MiB. "
            f"Log messages: {format_counts(dict(list(hosts['message_counts'].items())[:MESSAGE_COUNT]))}"]


def format_waits(figures: Json) -> list[str]:
    waits, tail = figures["waits"], figures["tail"]
    rows = [[f"All instances until 90% of the machines were done, {run}", *waits[run].values()] for run in waits]
    rows += [[f"The last instances of the last {tail['machine_count']} machines, {run}", *tail[run].values()] for run in waits]
    return [format_table(["mean seconds waiting for", *waits["real"]], rows + [["Those machines, by the wait that most exceeded the mean", *tail["causes"].values()]]),
            "open_gate is the wait for power, a start limit or Lumen itself; starting includes lookups and retries. "
            f"Services of those last instances: {format_counts(dict(tail['services']))}"]


def format_chain(links: list[Json]) -> str:
    return format_table(["critical chain, s", "machine", "min_ready", "gate open", "simulated", "gate to launch", "simulated", "launch to ready", "simulated"],
                        [[link["instance"], link["machine"], f"{link['min_ready']} of {link['instance_count']}",
                          *(link[run][key] for key in ("gate", "delay", "start") for run in ("real", "simulated"))] for link in links])


def format_summary(figures: Json) -> str:
    run, serving, lookups, hosts, failover = (figures[key] for key in ("run", "serving", "lookups", "hosts", "failover"))
    links = figures["critical_chain"]

    def sum_chain(key: str, run_kind: str) -> str:
        return format_value(float(sum(link[run_kind][key] or 0 for link in links)))

    worst_links = sorted(links, key=lambda link: (link["simulated"]["delay"] or 0) - (link["real"]["delay"] or 0))[:SUMMARY_LINK_COUNT]
    lines = [
        f"SUMMARY: {run['machine_count']} machines on {hosts['machines']['cpu_count']} CPUs, {'instant' if run['is_instant'] else 'divisor %g' % run['divisor']}, "
        f"{run['disk_state']} disks; {run['real_ready_count']} of {run['ready_count']} ready after {run['end_seconds']} s",
        f"serving_seconds: real {format_value(serving['real_seconds'])}, simulated {format_value(serving['simulated_seconds'])}, "
        f"ratio {format_value(serving['ratio'])}, tight bound {format_value(serving['tight_bound_seconds'])}",
        f"violations {figures['violation_count']}, duplicate starts {figures['duplicate_start_count']}, suspensions {format_value(figures['suspension_count'])}, "
        f"lumend exits {sum(role['message_counts'].get(CRASH_MESSAGE, 0) for role in hosts.values())}",
        f"grants {format_value(figures['grant_count'])}, launches {figures['launch_count']}, returned {format_share(figures['returned_share'], 2)}",
        f"launches/s: {format_value(figures['launch_rate']['from_10_to_90_percent'])} from 10% to 90%, peak {figures['launch_rate']['peak']}",
        f"fresh lookups {format_share(lookups['fresh_share'], 2)} of {lookups['sample_count']}; one instance's lookups: {format_latency(lookups['one_instance'])}",
        f"gate to first launch: {format_latency(figures['first_launch']['all'])}; no limit: {format_latency(figures['first_launch']['no_limit'])}",
        f"CPU s of machines: {format_counts(hosts['machines']['cpu_seconds'])}; of nodes: {hosts['ledger']['cpu_seconds'].get('nodes', 0)}",
        f"machines' CPUs until 90%: {format_counts({state: format_share(share, 0) for state, share in hosts['machines']['until_90_percent']['shares'].items()})}",
        f"critical chain of {len(links)}, real (simulated) s: gate to launch {sum_chain('delay', 'real')} ({sum_chain('delay', 'simulated')}), "
        f"launch to ready {sum_chain('start', 'real')} ({sum_chain('start', 'simulated')}); worst delays: "
        + ", ".join(f"{link['instance']} {format_value(link['real']['delay'])} ({format_value(link['simulated']['delay'])})" for link in worst_links)]
    if failover:
        lines.append(f"leader frozen at {format_value(failover['freeze_seconds'] - run['origin_seconds'])} s: commits resume after {format_value(failover['commits_resume_seconds'])} s, "
                     f"grants after {format_value(failover['grants_resume_seconds'])} s; longest gap in launches {format_value(failover['longest_launch_gap_seconds'])} s")
    return "\n".join(lines)


def format_report(figures: Json) -> str:
    rates, lookups, fullest = figures["launch_rate"]["each_second"], figures["lookups"], figures["fullest_domain"]
    sections = [format_duration(figures), *format_phases(figures)]
    for role, hosts in figures["hosts"].items():
        sections += format_hosts(role, hosts)
    sections += [
        *format_waits(figures), format_chain(figures["critical_chain"]),
        f"First launches a second, in each 10 s: {' '.join(str(sum(rates[second:second + 10]) // 10) for second in range(0, len(rates), 10))}",
        f"Sampled lookups: {lookups['refused_count']} refused, {lookups['unanswered_count']} unanswered. Instances repeated {lookups['instance_retry_count']} lookups. "
        f"{figures['status_calls']['current_count']} of {figures['status_calls']['count']} calls of lumen status had current data.",
        f"Violations, with a clock tolerance of {figures['clock_tolerance_ms']} ms: {format_counts(figures['violations_by_rule'])}. "
        f"Checked answers: {figures['checked_answer_count']}. Fullest domain: {fullest['name']} at {format_share(fullest['share'], 2)} of its budget.",
        *(f"VIOLATION: {message}" for message in figures["first_violations"]), format_summary(figures)]
    return "\n\n".join(sections)
