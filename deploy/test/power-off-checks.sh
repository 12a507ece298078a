# power-off-machine.sh runs this inside its machine.
set -Eeu
cd /root
export LUMEN_CONFIG=/root/cluster/operator.yaml
trap 'echo "FAIL: $BASH_COMMAND"; journalctl -b -n 40 --no-pager; sleep 1' ERR

# The image has no udev, so systemd learns of the mount as it does of one that an instance makes.
mount /dev/vdb /srv/store
cat >store.sh <<'END'
trap 'sleep 10; echo saved >/srv/store/saved; sync; exit' TERM
while :; do sleep 1; done
END
cat >region.yaml <<'END'
version: 1
region: one-machine
orchestrator: {nodes: [{name: ledger-1, address: 127.0.1.1}]}
domains: [{name: rack, budget_watts: 10}]
machines: [{name: m1, address: 127.0.1.1, domain: rack}]
services: [{name: store, command: [sh, /root/store.sh], machines: [m1]}]
END
lumen init region.yaml --output cluster >/dev/null
cp -a cluster/nodes/ledger-1 /var/lib/lumen/node
cp -a cluster/machines/m1 /var/lib/lumen/agent
systemctl start lumen-server lumen-agent
timeout 300 sh -c "until lumen status --json | grep -q '\"state\": \"serving\"'; do sleep 2; done"

systemctl try-restart 'lumen-*'
[[ ! -e /srv/store/saved ]]
echo "ok: a restart of Lumen's units stops no instance; powering off"
systemctl poweroff
sleep infinity
