#!/bin/bash
# The shop's client. JOURNAL lists the acknowledged orders.
#
# Usage: orders.sh write URL JOURNAL   submits orders until it is killed
#        orders.sh check URL JOURNAL   exits with status 1 if an acknowledged order is lost, or there is none
set -euo pipefail
url=$2 journal=$3
send_request() { curl --silent --fail --noproxy '*' --max-time 60 "$@" "$url"; }

while [[ $1 == write ]]; do
  send_request --request POST | jq -r .order >>"$journal" || sleep 0.1
done

acknowledged=$(sort "$journal")
stored=$(send_request --retry 60 --retry-delay 1 --retry-connrefused | jq -r '.orders[]' | sort) || { echo "$url does not answer" >&2; exit 2; }
lost_count=$(comm -23 <(echo -n "$acknowledged") <(echo "$stored") | wc -l)
echo "$(wc -w <<<"$acknowledged") orders acknowledged, $lost_count lost"
[[ -n $acknowledged && $lost_count == 0 ]]
