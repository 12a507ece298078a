#!/bin/bash
# Alternates drills of several binaries on one region of 1,000 machines, with a leader kill. The first binary generates it.
# Usage: compare-versions.sh RESULT_DIRECTORY SEED ROUND_COUNT BINARY...
set -euo pipefail
result_directory=$1 seed=$2 round_count=$3
shift 3
"$1" generate --output "$result_directory/region" --machines 1000 --hard-cycles 0 --seed "$seed" >/dev/null
echo "faults: [{at: 10m, action: kill_leader, for: 2m}]" >>"$result_directory/region/scenario.yaml"
for round in $(seq "$round_count"); do
	for binary in "$@"; do
		LUMEN=$binary "$(dirname "$0")/run-drill.sh" "$result_directory/region" "$result_directory/$(basename "$binary")-$round" --speed 20 || echo "exit status $?"
	done
done
