#!/bin/bash
# Alternates drills with the defaults, with direct streams and with agents that follow all services.
# Usage: compare.sh REGION_DIRECTORY RESULT_DIRECTORY [flags of lumen drill]
set -u
run_drill=$(dirname "$0")/run-drill.sh
for run in 1 2 3; do
	"$run_drill" "$1" "$2/default-$run" "${@:3}"
	for alternative in direct-streams follow-all-services; do
		"$run_drill" "$1" "$2/$alternative-$run" "--$alternative" "${@:3}"
	done
done
