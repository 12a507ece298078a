#!/usr/bin/env bash
# Times lumen status and lumen explain against a running cluster, until it serves, DURATION seconds pass or SIGTERM arrives.
#
#   LUMEN_CONFIG=DRILL_DIRECTORY/operator.yaml [VIEWERS=20] [DURATION=600] benchmarks/operator/latency.sh LUMEN_BINARY
#
# Each viewer is a `lumen status --watch`. benchmarks/region/run-recovery.py measures what they cost.
set -euo pipefail
lumen=${1:?usage: latency.sh LUMEN_BINARY}
config=${LUMEN_CONFIG:?set LUMEN_CONFIG to the operator.yaml of the cluster}
duration=${DURATION:-600}
directory=$(mktemp -d)
viewer_pids=()

print_table() {
  echo command,calls,median_ms,max_ms
  for file in "$directory"/*.times; do
    sort -n "$file" | awk -v name="$(basename "$file" .times)" '{times[NR] = $1} END {print name "," NR "," times[int((NR + 1) / 2)] "," times[NR]}'
  done
}
trap 'kill "${viewer_pids[@]}" 2>/dev/null || true; print_table; rm -r "$directory"' EXIT

# time_command NAME ARGUMENT... appends the milliseconds to NAME.times. Exit status 1 is an answer too.
time_command() {
  local name=$1 start=${EPOCHREALTIME/[.,]/} exit_status=0
  shift
  "$lumen" "$@" >"$directory/$name.output" 2>&1 || exit_status=$?
  if ((exit_status > 1)) || grep -q 'NO LEADER\|NOT CURRENT\|UNKNOWN' "$directory/$name.output"; then
    name=without_current_data
  fi
  echo $(((${EPOCHREALTIME/[.,]/} - start) / 1000)) >>"$directory/$name.times"
}

while [[ ! -e $config ]] && ((SECONDS < duration)); do sleep 1; done
for ((index = 0; index < ${VIEWERS:-0}; index++)); do
  "$lumen" status --watch >/dev/null &
  viewer_pids+=($!)
done

# The pauses outlast the leader's cache, so without viewers every call computes a new diagnosis.
while ((SECONDS < duration)); do
  time_command status status
  if grep -q SERVING "$directory/status.output"; then break; fi
  sleep 3
  time_command explain_region explain region
  sleep 3
  domain=$(awk 'is_next {print $1; exit} /^DOMAIN/ {is_next = 1}' "$directory/status.output")
  if [[ $domain ]]; then time_command explain_domain explain "domain/$domain"; fi
  sleep 3
done
