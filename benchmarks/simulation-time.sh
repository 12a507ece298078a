#!/bin/bash
# Times lumen simulate on two cores, for full-size regions. GENERATE_FLAGS adds flags of lumen generate.
# Usage: simulation-time.sh LUMEN_BINARY CORE_LIST SEED PROFILE...
set -euo pipefail
lumen=$1 core_list=$2 seed=$3 work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
for profile in "${@:4}"; do
	"$lumen" generate --output "$work/$profile" --profile "$profile" --seed "$seed" --hard-cycles 0 ${GENERATE_FLAGS:-} >/dev/null
	TIMEFORMAT="$profile: wall %0R s, user %0U s, system %0S s"
	# Status 1 is expected where services are lost or left out.
	time taskset --cpu-list "$core_list" "$lumen" simulate "$work/$profile/region.yaml" --scenario "$work/$profile/scenario.yaml" &>/dev/null || (($? == 1))
	rm -r "${work:?}/$profile"
done
