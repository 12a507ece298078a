#!/usr/bin/env bash
# Tests the check, and then runs two tiny fleets at once: with run.py, and across pretend hosts. Each must serve without a violation.
# Usage: smoke-test.sh BUILD
set -euo pipefail
scripts=$(dirname "$0") build=${1:?usage: $0 BUILD} directory=$(mktemp -d)
trap 'wait; rm -rf "$directory"' EXIT

"$scripts/test_analysis.py"
"$build/lumen" generate --output "$directory/region" --machines 24 --instances 360 --leaf-domains 4 --hard-cycles 0 >/dev/null
"$scripts/run.py" "$build" "$directory/region" "$directory/one" --instant --divisor 200 --kill-leader-share 0.5 --timeout 600 >"$directory/one.log" &
"$scripts/rehearse-hosts.sh" "$build" "$directory/region" "$directory/many" 2 --divisor 200 --boot-divisor 100 | sed -n '/^VIOLATION/p; /^SUMMARY/,$p'
exit_status=0
wait $! || exit_status=$?
sed -n '/^VIOLATION/p; /^SUMMARY/,$p' "$directory/one.log"
exit $exit_status
