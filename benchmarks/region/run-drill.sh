#!/bin/bash
# Runs a drill with inline instances, keeps RESULT_PREFIX.json and .log, and prints the main figures.
# Usage: run-drill.sh REGION_DIRECTORY RESULT_PREFIX [flags of lumen drill]
set -uo pipefail
region_directory=$1 result_prefix=$2
shift 2
TIMEFORMAT="$result_prefix: wall %0R s, user %0U s, system %0S s"
time "${LUMEN:-lumen}" drill "$region_directory/region.yaml" --scenario "$region_directory/scenario.yaml" \
	--services inline --json "$@" >"$result_prefix.json" 2>"$result_prefix.log"
exit_status=$?
python3 -c '
import json, sys
result = json.load(sys.stdin)
print({key: result.get(key) for key in ("violations", "instances_ready", "serving_seconds", "settled_seconds", "services_unserved", "complete_seconds", "control_plane")})
' <"$result_prefix.json"
exit $exit_status
