#!/bin/bash
# Writes a generated region without dependencies, power, start limits or start times.
# Usage: generate-flat.sh OUTPUT_DIRECTORY [flags of lumen generate]
set -euo pipefail
output_directory=$1
shift
"${LUMEN:-lumen}" generate --output "$output_directory" --hard-cycles 0 "$@" >/dev/null
cd "$output_directory"
sed -i -E '/^services:/,$ { /^(services:|  - name:|    start_estimate:)/!d; s/(start_estimate:).*/\1 1ms/ }' region.yaml
sed -i -E '2,$ s/^(([^,]*,){4})[0-9]+/\10/' machines.csv # the column max_starts
sed -i -E '2,$ s/^([^,]*,[^,]*),.*/\1,0,0/' durations.csv
sed -i '2,$ d' boot.csv
