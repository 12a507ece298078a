# shellcheck shell=bash
# The Kubernetes cluster of power-cut.sh and life-cycle.sh. Source this after isolation.sh.

# write_image NAME writes an archive whose one layer has the workload program.
write_image() {
  local directory=$work/image
  mkdir -p "$directory"
  if [[ -n ${LUMEN_DIRECTORY:-} && -x $LUMEN_DIRECTORY/workload ]]; then
    cp "$LUMEN_DIRECTORY/workload" "$directory"
  else
    CGO_ENABLED=0 go build -C "$repository" -o "$directory/workload" ./benchmarks/kubernetes/workload
  fi
  tar -C "$directory" -cf "$directory/layer.tar" workload
  echo '{"os": "linux", "architecture": "'"$(go env GOARCH)"'", "config": {"Entrypoint": ["/workload"]},
    "rootfs": {"type": "layers", "diff_ids": ["sha256:'"$(sha256sum <"$directory/layer.tar" | cut -d' ' -f1)"'"]}}' >"$directory/config.json"
  echo '[{"Config": "config.json", "RepoTags": ["'"$1"'"], "Layers": ["layer.tar"]}]' >"$directory/manifest.json"
  tar -C "$directory" -cf "$work/image.tar" manifest.json config.json layer.tar
}

write_kubernetes_files() {
  local token
  token=$(openssl rand -hex 16)
  openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=IP:10.200.0.10 -keyout "$work/api.key" -out "$work/api.crt" 2>/dev/null
  echo "$token,admin,admin,system:masters" >"$work/tokens.csv"
  cat >"$work/kubeconfig" <<END
{apiVersion: v1, kind: Config, current-context: test, contexts: [{name: test, context: {cluster: test, user: admin, namespace: shop}}],
 clusters: [{name: test, cluster: {server: "https://10.200.0.10:6443", certificate-authority: $work/api.crt}}], users: [{name: admin, user: {token: "$token"}}]}
END
  sed -i '1i ---' "$work/kubeconfig"
  cat >"$work/containerd.toml" <<END
version = 2
disabled_plugins = ["io.containerd.internal.v1.opt", "io.containerd.snapshotter.v1.aufs"]
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/workload:1"
restrict_oom_score_adj = true
disable_apparmor = true
cni = {bin_dir = "${CNI_DIRECTORY:-/usr/lib/cni}", conf_dir = "/run/cni"}
[plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
runtime_type = "io.containerd.runc.v2"
options = {SystemdCgroup = $([[ ${CGROUP_DRIVER:-} == systemd ]] && echo true || echo false)}
END
  cat >"$work/kubelet.yaml" <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
containerRuntimeEndpoint: unix:///run/containerd/containerd.sock
authentication: {webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
healthzBindAddress: 0.0.0.0
cgroupDriver: ${CGROUP_DRIVER:-cgroupfs}
enforceNodeAllocatable: []
oomScoreAdj: 0
makeIPTablesUtilChains: false
protectKernelDefaults: true
failSwapOn: false
resolvConf: ""
volumePluginDir: /var/lib/volume-plugins
# The host's disk may be full of other things.
evictionHard: {nodefs.available: 0%, imagefs.available: 0%}
imageGCHighThresholdPercent: 100
END
}

# set_up_node NODE_COUNT configures the pod network of a machine, and imports the image at its first boot.
set_up_node() {
  local number
  mkdir /run/{cni,shared}
  mount --bind "$work/shared" /run/shared
  echo '{"cniVersion": "0.4.0", "name": "pods", "type": "bridge", "isDefaultGateway": true,
    "ipam": {"type": "host-local", "subnet": "10.244.'"${machine#node}"'.0/24"}}' >/run/cni/pods.conf
  for number in $(seq "$1"); do [[ $machine == "node$number" ]] || ip route add "10.244.$number.0/24" via "10.200.0.$number"; done
  if [[ ! -d /var/lib/containerd ]]; then wait_until 120 ctr -n k8s.io images import "$work/image.tar" & fi
}
