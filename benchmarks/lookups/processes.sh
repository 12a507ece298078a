# Sourced by the scripts beside it: a temporary directory, and background processes that end with the script.
set -euo pipefail
repository=$(cd "$(dirname "$0")/../.." && pwd)
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT

# Instances outlive their agents. Each waits for this lock, so it exits after the script.
exec 9>"$work/lock"
flock 9
instance_fields="command: [$(command -v flock), --shared, $work/lock, /bin/true], probe: {running: 100ms, interval: 1h}"

start_process() { "$@" >>"${LOG_FILE:-$work/log}" 2>&1 9>&- & }
build_program() { go -C "$repository" build -o "$work/$(basename "$1")" "./$1"; }
