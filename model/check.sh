#!/usr/bin/env bash
# Model-checks the wide quorum. Needs spin and gcc.
#   model/check.sh                                  every case below
#   model/check.sh holds exhaustive MAX_TERM=3 ...  one case: the expected result, the mode, definitions
set -euo pipefail
model_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

check_case() {
  local expected=$1 mode=$2 actual=incomplete
  shift 2
  spin "${@/#/-D}" -o2 -a "$model_directory/$mode.pml" >spin.log || { cat spin.log; exit 1; }
  gcc -O1 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=2500 -o pan pan.c
  ./pan -n -w24 >pan.log
  if grep -q 'assertion violated.*\(acknowledged\|isAllowed\|>>4\)' pan.log; then
    actual=fails
  elif grep -q 'errors: 0' pan.log && ! grep -q 'Search not completed\|depth too small' pan.log; then
    actual=holds
  fi
  echo "$actual: $mode $* ($(grep -m1 -o '[0-9]* runs.*\|[0-9.e+]* states, stored' pan.log))"
  [[ $actual == "$expected" ]] || { cat pan.log; echo "expected: $expected" >&2; exit 1; }
}

if (($# > 0)); then
  check_case "$@"
  exit
fi

check_case holds exhaustive MAX_TERM=2
check_case holds exhaustive MAX_TERM=3 EMPTY_DISKS_ONLY
check_case holds exhaustive SNAPSHOTS EMPTY_DISKS_ONLY
check_case holds exhaustive WITNESSES=3 MAX_LOG=1
check_case holds exhaustive REMOVE_MEMBER MAX_LOG=3 MAX_ROLLBACKS=0
check_case fails exhaustive WITHOUT_WIDE_ELECTION

long_runs=(RUNS=100000 MAX_TERM=14 MAX_LOG=14 MAX_ROLLBACKS=250)
check_case holds randomized "${long_runs[@]}" CHANGE_WITNESS NODES=3
check_case holds randomized "${long_runs[@]}" CHANGE_WITNESS NODES=4 ADD_MEMBER
check_case holds randomized "${long_runs[@]}" CHANGE_WITNESS NODES=4 REMOVE_MEMBER
check_case holds randomized "${long_runs[@]}" CHANGE_WITNESS NODES=5 WITNESSES=3
check_case holds randomized "${long_runs[@]}" CHANGE_WITNESS NODES=6 WITNESSES=3 ADD_MEMBER
check_case holds randomized "${long_runs[@]}" CHANGE_WITNESS NODES=7 WITNESSES=5
check_case holds randomized "${long_runs[@]}" CHANGE_WITNESS NODES=7 WITNESSES=5 REMOVE_MEMBER
for rule in WIDE_ELECTION WIDE_COMMIT WIDE_READ SINGLE_VOTE NONCE GRANT_TERM GRANT_POSITION \
  WITNESS_TERM MATCH_TERM MAJORITY_FIRST JOINT_CHANGE; do
  check_case fails randomized "${long_runs[@]}" "WITHOUT_$rule"
done
