#!/bin/bash
# Measures the memory and idle CPU of agent processes that hold the full region's plan: five ledger
# nodes and the first relay group, with their instances running. Needs python3 with PyYAML.
#
# Usage: footprint.sh [LUMEN_BINARY]   (an absolute path; the default is a build of this checkout)
source "$(dirname "$0")/processes.sh"
: "${AGENTS:=125}" "${IDLE_SECONDS:=20}" "${SCALE:=1}" "${ROUNDS:=3}"
if (($# == 0)); then build_program cmd/lumen && set -- "$work/lumen"; fi
cd "$work"

"$1" generate --output region --scale "$SCALE" --hard-cycles 0 >/dev/null
# Most machines are absent, so every dependency becomes soft and is waived.
python3 - "{$instance_fields}" <<'PYTHON' >services
import sys, yaml
region = yaml.load(open("region/region.yaml"), yaml.CSafeLoader)
fields = yaml.safe_load(sys.argv[1])
for service in region["services"]:
    edges = [edge if isinstance(edge, dict) else {"service": edge} for edge in service.get("depends_on", [])]
    service.update(fields, type="daemon", warmup="0s", soft_timeout="1s", start_together=False,
                   depends_on=[edge | {"kind": "soft"} for edge in edges])
    print(service["name"])
yaml.dump(region, open("region/region.yaml", "w"), yaml.CSafeDumper)
PYTHON
"$1" init region/region.yaml --output cluster >/dev/null
for directory in cluster/nodes/*; do start_process "$1" server "$directory"; done
sed -n "2,$((AGENTS + 1))p" region/machines.csv >machines

# Looks up 200 services, and over DNS the name x.lumen, which makes the agent index all names.
send_lookups() {
  shuf -n 200 services | sed "s|^|url http://$1:7480/v1/services/|" |
    curl -sf --no-progress-meter --parallel --parallel-max 8 --fail-early --noproxy '*' --retry 60 --retry-delay 1 --retry-connrefused --config - >/dev/null
  printf '\0\1\0\0\0\1\0\0\0\0\0\0\1x\5lumen\0\0\1\0\1' >"/dev/udp/$1/7453"
}
list_cpu_ticks() { for agent in "${agents[@]}"; do awk '{print $14 + $15}' "/proc/$agent/stat"; done; }
list_mebibytes() { for agent in "${agents[@]}"; do awk -v key="$1:" '$1 == key {print $2 / 1024}' "/proc/$agent/status"; done; }
# The first machine is the group's relay.
print_summary() {
  cat >values
  tail -n +2 values | sort -n | awk -v name="$1" -v relay="$(head -1 values)" '{value[NR] = $1}
    END {printf "  %-9s relay %5.2f, others median %5.2f max %5.2f\n", name, relay, value[int((NR + 1) / 2)], value[NR]}'
}

for _ in $(seq "$ROUNDS"); do
  for binary in ./uncached "$1"; do
    # The kernel maps far more of an executable that the linker has just written than of one read after a boot.
    rm -f uncached && cp "$1" uncached && sync uncached && dd if=uncached iflag=nocache count=0 status=none
    agents=()
    while IFS=, read -r name address _; do
      start_process "$binary" agent "cluster/machines/$name" --discovery-address "$address"
      agents+=($!)
    done <machines
    while IFS=, read -r _ address _; do
      send_lookups "$address" &
      lookups+=($!)
    done <machines
    for lookup in "${lookups[@]}"; do wait "$lookup"; done
    lookups=()
    sleep 20
    list_cpu_ticks >before
    sleep "$IDLE_SECONDS"
    echo "${binary##*/}"
    list_cpu_ticks | paste - before | awk -v ticks=$(($(getconf CLK_TCK) * IDLE_SECONDS)) '{print 100 * ($1 - $2) / ticks}' | print_summary "CPU %"
    list_mebibytes VmRSS | print_summary "RSS MiB"
    list_mebibytes RssAnon | print_summary "anon MiB"
    list_mebibytes VmHWM | print_summary "peak MiB"
    kill "${agents[@]}"
    wait "${agents[@]}"
  done
done
