# The identity of lumen sync kubernetes. It can read four kinds of object, and change nothing.
apiVersion: v1
kind: ServiceAccount
metadata: {name: lumen-sync, namespace: kube-system}
automountServiceAccountToken: false
---
# The sync runs outside the cluster, so its token must not expire with a pod.
apiVersion: v1
kind: Secret
type: kubernetes.io/service-account-token
metadata:
  name: lumen-sync
  namespace: kube-system
  annotations: {kubernetes.io/service-account.name: lumen-sync}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: lumen-sync}
rules:
  - {apiGroups: [""], resources: [namespaces, nodes, persistentvolumes, pods], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: lumen-sync}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: lumen-sync}
subjects:
  - {kind: ServiceAccount, name: lumen-sync, namespace: kube-system}
