#!/bin/bash
# Runs the shop through a power cut during writes, and checks that no acknowledged order is lost.
#
# Usage: run.sh [LUMEN_BINARY]   (the default is lumen on PATH)
set -euo pipefail
example=$(dirname "$0") url=http://127.2.0.1:8080/orders
missing_packages=$("$example/list-missing-packages.sh" | xargs)
if [[ -n $missing_packages ]]; then
  echo "Debian packages are missing. Run: sudo apt-get install $missing_packages" >&2
  exit 2
fi

work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
chmod go+x "$work"
"${1:-lumen}" drill "$example/region.yaml" --scenario "$example/scenario.yaml" --services real --dir "$work/cluster" --keep >"$work/result" &
drill=$!
wait_for_file() { until [[ -s $1 ]]; do kill -0 $drill 2>/dev/null && sleep 0.2 || exit 2; done; }

wait_for_file "$work/cluster/operator.yaml" # By then the drill has checked that no other program has the port.
"$example/orders.sh" write $url "$work/journal" &
wait_for_file "$work/result"
cat "$work/result"
"$example/orders.sh" check $url "$work/journal"
kill $drill
wait $drill
