#!/bin/bash
# Writes a region of 1,000 machines that all boot, each with at least 20 instances, and a scenario with every fault.
# It stays within 32,768 PIDs with --single-threaded-fakes. Usage: generate-thousand.sh OUTPUT_DIRECTORY
set -euo pipefail
"${LUMEN:-lumen}" generate --output "$1" --machines 1000 --instances 21000 --hard-cycles 0 --faults 12 >/dev/null
cd "$1"
sed -i 's/,never$/,240/' boot.csv
padding=$(awk -F, 'NR > 1 { counts[$2]++ } END { for (machine in counts) while (counts[machine]++ < 20) print "padding," machine "," }' instances.csv)
sort <<<"$padding" >>instances.csv
printf '  - name: padding\n    start_estimate: 10s\n' >>region.yaml
