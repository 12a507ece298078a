#!/bin/bash
# Stops the agents' processes of a small drill in mid-launch, without telling the checker, until their
# machines have been suspended for longer than any view is fresh. See journal/full-size-drill.md.
set -u
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
python3 - >"$directory/region.yaml" <<'PYTHON'
import json
names = [f"m{number}" for number in range(1, 41)]
print(json.dumps({
    "version": 1, "region": "stall", "orchestrator": {"nodes": [{"name": f"ledger-{n}", "address": f"10.0.1.{n}"} for n in (1, 2, 3)]},
    "domains": [{"name": "site", "budget_watts": 1000000}],
    "machines": [{"name": name, "address": f"10.1.0.{name[1:]}", "domain": "site"} for name in names],
    "services": [{"name": "base", "machines": names, "start_estimate": "5s"}] + [
        {"name": f"s{index}", "machines": names, "start_estimate": "1ms", "depends_on": [
            {"service": name, "scope": "machine"} for name in ["base"] + [f"s{index - 200}"] * (index >= 200)]} for index in range(4000)],
}))
PYTHON
"${LUMEN:-lumen}" drill "$directory/region.yaml" --services inline --empty-ledger --agents-per-process 2 >"$directory/result" 2>"$directory/log" &
drill_pid=$!
until grep -qE 'instances [0-9]{3,}/' "$directory/log" || ! kill -0 $drill_pid; do sleep 0.05; done
mapfile -t agent_pids < <(ps -o pid=,args= --ppid $drill_pid | awk '$4 == "agents" { print $1 }')
for _ in 1 2 3 4; do
	kill -STOP "${agent_pids[@]}" || break
	sleep 13
	kill -CONT "${agent_pids[@]}"
	sleep 1.5
done
wait $drill_pid
grep -A5 '^violations' "$directory/result"
