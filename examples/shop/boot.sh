#!/bin/bash
# Boots the shop on this host with lumen server and lumen agent. Unlike a drill it resumes from the
# same disks, so run it again after a real power loss.
#
# Usage: boot.sh LUMEN_BINARY MANIFEST DIRECTORY
set -euo pipefail
lumen=$1 manifest=$2 directory=$3
if [[ ! -d $directory ]]; then
  "$lumen" init "$manifest" --output "$directory"
  chmod go+x "$directory" "$directory/machines"
fi
trap 'kill $(jobs -p)' EXIT
for index in 1 2 3; do
  "$lumen" server "$directory/nodes/ledger-$index" &
  "$lumen" agent "$directory/machines/m$index" --discovery-address "127.2.0.$index" &
done
wait
