#!/bin/bash
# Becomes one program of Kubernetes on a machine of power-cut.sh or life-cycle.sh.
#
# Usage: component.sh WORK_DIRECTORY ADDRESS NAME
set -euo pipefail
work=$1 address=$2
exec >>"/var/log/$3.log" 2>&1
case $3 in
etcd) exec etcd --data-dir /var/lib/etcd --listen-client-urls "http://$address:2379" --advertise-client-urls "http://$address:2379" ;;
apiserver)
  exec kube-apiserver --etcd-servers "http://$address:2379" --advertise-address "$address" --service-cluster-ip-range 10.96.0.0/24 \
    --tls-cert-file "$work/api.crt" --tls-private-key-file "$work/api.key" --token-auth-file "$work/tokens.csv" \
    --service-account-key-file "$work/api.key" --service-account-signing-key-file "$work/api.key" --service-account-issuer https://kubernetes.invalid \
    --feature-gates MutatingAdmissionPolicy=true --runtime-config admissionregistration.k8s.io/v1beta1=true
  ;;
controller-manager)
  exec kube-controller-manager --kubeconfig "$work/kubeconfig" --leader-elect=false --flex-volume-plugin-dir /var/lib/volume-plugins \
    --service-account-private-key-file "$work/api.key"
  ;;
scheduler) exec kube-scheduler --kubeconfig "$work/kubeconfig" --leader-elect=false ;;
containerd) exec containerd --config "$work/containerd.toml" ;;
kubelet) exec kubelet --config "$work/kubelet.yaml" --kubeconfig "$work/kubeconfig" --node-ip "$address" --node-labels topology.kubernetes.io/zone=site ;;
esac
