#!/bin/bash
# Times examples/prepare with and without prepare, alternately, each time from the same crashed PostgreSQL cluster.
# Then it cuts the power during the preparation: the disk is a loop-mounted ext4 image, and a copy of that image lacks
# what is only in the file system's page cache. Each run fails unless every row is there. Needs root, and 4 GB for each million rows.
#
# Usage: postgres-replay.sh LUMEN_BINARY [ROW_COUNT [ROUND_COUNT]]
set -euo pipefail
example=$(dirname "$0")/../examples/prepare lumen=$1 row_count=${2:-6000000} round_count=${3:-3} work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
chmod go+x "$work"
mkdir "$work/disk"
mkfs.ext4 -q "$work/crashed" "$((1000 + row_count / 800))M" >/dev/null
sed "s|/srv/example|$work/disk|g" "$example/region.yaml" >"$work/with.yaml"
sed '/^    prepare:$/,/^      command:/d' "$work/with.yaml" >"$work/without.yaml"

create_cluster() {
  "$example/create-crashed-cluster.sh" "$work/disk" "$row_count"
  sync --file-system "$work/disk"
  du -sh "$work/disk/cluster/pg_wal"
}

run_drill() { "$lumen" drill "$work/$1.yaml" --services real --speed 1 --empty-ledger --dir "$work/drill" --trace "$work/trace.csv" --json 2>/dev/null; }

print_replay() { grep -h "$1" "$work"/drill/*/m1/instances/instances/postgres-*/output.log 2>/dev/null; }

time_recovery() {
  run_drill "$1" | jq -ec --arg variant "$1 prepare" 'select(.services_unserved == 0 and .violations == 0) | {$variant, serving_seconds}'
  grep -E ',postgres,' "$work/trace.csv" | cut -d, -f1,2 | paste -sd ' '
  print_replay "redo done"
}

cut_power_during_replay() {
  run_drill with >/dev/null &
  until print_replay "redo starts"; do sleep 0.1; done
  sleep $((row_count / 400000))
  # Only this PID namespace is listed. Its processes end with this shell.
  (($$ == 1))
  kill -STOP $(ps --no-headers -o pid --deselect -p 1) 2>/dev/null || true
  if print_replay "redo done"; then exit 1; fi
  sleep 1 # for writes that the disk has already accepted
  cp --sparse=always "$work/image" "$work/after-loss"
}

# run_on_image IMAGE FUNCTION [ARGUMENT]. The mount ends with its namespace.
run_on_image() {
  rm -rf "$work/drill"
  timeout --signal KILL 20m unshare --net --pid --mount-proc --kill-child \
    bash -euo pipefail -c 'ip link set lo up; mount -o loop "$0" "$work/disk"; "$@"' "$@"
}

copy_crashed_image() { rm -f "$work/image" && cp --sparse=always "$work/crashed" "$work/image" && sync "$work/image"; }

export example lumen row_count work
export -f create_cluster run_drill print_replay time_recovery cut_power_during_replay
run_on_image "$work/crashed" create_cluster
for _ in $(seq "$round_count"); do
  for variant in without with; do
    copy_crashed_image
    run_on_image "$work/image" time_recovery $variant
  done
done
echo "Power cut during the preparation:"
copy_crashed_image
run_on_image "$work/image" cut_power_during_replay
run_on_image "$work/after-loss" time_recovery with
