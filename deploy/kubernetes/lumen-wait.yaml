# Makes each new pod wait for Lumen, in the namespaces with the label lumen.example/gated=true.
# Kubernetes 1.34 needs --feature-gates=MutatingAdmissionPolicy=true and
# --runtime-config=admissionregistration.k8s.io/v1beta1=true on the API server.
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicy
metadata:
  name: lumen-wait
spec:
  failurePolicy: Fail
  reinvocationPolicy: Never
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  matchConditions:
    - name: has-no-wait-yet
      expression: "!object.spec.?initContainers.orValue([]).exists(c, c.name == 'lumen-wait')"
    # lumen import leaves out the pods of jobs, and the kubelet starts a static pod whatever its mirror says.
    - name: is-no-job-or-mirror
      expression: "!object.metadata.?ownerReferences.orValue([]).exists(o, o.kind in ['Job', 'Node'])"
  variables:
    # The next four name the service as lumen import kubernetes does.
    - name: owners
      expression: "object.metadata.?ownerReferences.orValue([]).filter(o, o.?controller.orValue(false))"
    - name: hashSuffix
      expression: >-
        '-' + object.metadata.?labels['pod-template-hash'].or(object.metadata.?labels['rollouts-pod-template-hash']).orValue('')
    - name: workload
      expression: >-
        size(variables.owners) == 0 ? '$(LUMEN_POD)' :
        variables.owners[0].name.endsWith(variables.hashSuffix) ?
        variables.owners[0].name.substring(0, size(variables.owners[0].name) - size(variables.hashSuffix)) : variables.owners[0].name
    - name: service
      expression: >-
        object.metadata.?annotations['lumen.example/service'].orValue(
        variables.workload + (request.namespace == 'default' ? '' : '.' + request.namespace))
    # The plan has this kind too, so a workload of another kind with the same name gets none of its instances.
    - name: ownerKind
      expression: >-
        object.metadata.?annotations['lumen.example/service'].hasValue() ? '' : size(variables.owners) == 0 ? 'Pod' : variables.owners[0].kind
    # The pod is judged by its own probes, in JSON. CEL has no encoder. The agent cannot run an exec probe, so that becomes {}.
    - name: containerLists
      expression: >-
        [dyn(object.spec.containers), dyn(object.spec.?initContainers.orValue([]))].map(containers, '[' + containers.map(c,
          '{"ports":[' + c.?ports.orValue([]).map(p, '{"name":%s,"containerPort":%d,"protocol":%s}'.format(
            [strings.quote(p.?name.orValue('')), p.containerPort, strings.quote(p.?protocol.orValue(''))])).join(',') + ']' +
          ['readinessProbe', 'startupProbe'].filter(kind, kind in c).map(kind, ',"%s":{%s}'.format([kind, (
            ['initialDelaySeconds', 'timeoutSeconds', 'periodSeconds', 'successThreshold', 'failureThreshold'].filter(key, key in c[kind]).map(key,
              '"%s":%d'.format([key, c[kind][key]])) +
            ['httpGet', 'tcpSocket', 'grpc'].filter(action, action in c[kind]).map(action, '"%s":{%s"httpHeaders":[%s]}'.format([action,
              ['port', 'host', 'path', 'scheme', 'service'].filter(key, key in c[kind][action]).map(key, '"%s":%s,'.format([key,
                type(c[kind][action][key]) == string ? strings.quote(c[kind][action][key]) : string(c[kind][action][key])])).join(),
              c[kind][action].?httpHeaders.orValue([]).map(header, '{"name":%s,"value":%s}'.format(
                [strings.quote(header.name), strings.quote(header.?value.orValue(''))])).join(',')]))).join(',')])).join() +
          '}').join(',') + ']')
    - name: probes
      expression: >-
        '{"hostNetwork":%s,"containers":%s,"initContainers":%s}'.format(
        [object.spec.?hostNetwork.orValue(false), variables.containerLists[0], variables.containerLists[1]])
    # A pod gets only an instance with one of its host ports, unless their list is too long for a call.
    - name: hostPorts
      expression: >-
        object.spec.containers.map(c, c.?ports.orValue([]).filter(p, p.?hostPort.orValue(0) != 0 && p.?protocol.orValue('TCP') == 'TCP' &&
        !p.?hostIP.orValue('').matches('^(127[.]|::1$)')).map(p, string(p.hostPort)).join(' ')).join(' ').trim()
    - name: lateNodeTaints
      expression: "['node.kubernetes.io/not-ready', 'node.kubernetes.io/unreachable']"
  mutations:
    # The container runs the node's static binary in the pod's own image, so a recovery pulls no further image.
    # Group 0 may use the agent's socket, and leave a notice for an absent agent. With the resources of the first
    # container, the pod keeps its QoS class and its use of a quota. The kubelet reads $$ in a variable as $.
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          (has(object.spec.initContainers) ? [] : [JSONPatch{op: 'add', path: '/spec/initContainers', value: []}]) +
          (has(object.spec.volumes) ? [] : [JSONPatch{op: 'add', path: '/spec/volumes', value: []}]) +
          [
            JSONPatch{op: 'add', path: '/spec/volumes/-', value: Object.spec.volumes{
              name: 'lumen-binary', hostPath: Object.spec.volumes.hostPath{path: '/usr/bin/lumend', type: 'File'}}},
            JSONPatch{op: 'add', path: '/spec/volumes/-', value: Object.spec.volumes{
              name: 'lumen-socket', hostPath: Object.spec.volumes.hostPath{path: '/run/lumen', type: 'Directory'}}},
            JSONPatch{op: 'add', path: '/spec/initContainers/0', value: Object.spec.initContainers{
              name: 'lumen-wait',
              image: object.spec.containers[0].image,
              imagePullPolicy: 'IfNotPresent',
              command: ['/.lumen/lumend', 'wait', '--wait-directory=/.lumen/run', '--id=$(LUMEN_POD)',
                '--port=' + (variables.hostPorts.matches('^[0-9]+$') ? variables.hostPorts : '0'), '--address=$(LUMEN_POD_IP)', variables.service],
              env: [
                Object.spec.initContainers.env{name: 'LUMEN_OWNER_KIND', value: variables.ownerKind},
                Object.spec.initContainers.env{name: 'LUMEN_POD_PROBES', value: size(bytes(variables.probes)) <= 4096 ? variables.probes.replace('$', '$$') : ''},
                Object.spec.initContainers.env{name: 'LUMEN_HOST_PORTS', value: size(variables.hostPorts) <= 4096 ? variables.hostPorts : ''},
                Object.spec.initContainers.env{name: 'LUMEN_POD', valueFrom: Object.spec.initContainers.env.valueFrom{
                  fieldRef: Object.spec.initContainers.env.valueFrom.fieldRef{fieldPath: 'metadata.name'}}},
                Object.spec.initContainers.env{name: 'LUMEN_POD_UID', valueFrom: Object.spec.initContainers.env.valueFrom{
                  fieldRef: Object.spec.initContainers.env.valueFrom.fieldRef{fieldPath: 'metadata.uid'}}},
                Object.spec.initContainers.env{name: 'LUMEN_POD_IP', valueFrom: Object.spec.initContainers.env.valueFrom{
                  fieldRef: Object.spec.initContainers.env.valueFrom.fieldRef{fieldPath: 'status.podIP'}}}],
              securityContext: Object.spec.initContainers.securityContext{
                runAsUser: 65534, runAsGroup: 0, runAsNonRoot: true, allowPrivilegeEscalation: false, readOnlyRootFilesystem: true,
                capabilities: Object.spec.initContainers.securityContext.capabilities{drop: ['ALL']}},
              volumeMounts: [
                Object.spec.initContainers.volumeMounts{name: 'lumen-binary', mountPath: '/.lumen/lumend', readOnly: true},
                Object.spec.initContainers.volumeMounts{name: 'lumen-socket', mountPath: '/.lumen/run', readOnly: false}]}},
            JSONPatch{op: 'copy', from: '/spec/containers/0/resources', path: '/spec/initContainers/0/resources'}
          ]
    # A node that boots late must keep its pods. The earliest tolerationSeconds would win, so the default ones are replaced.
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          (has(object.spec.tolerations) ? [] : [JSONPatch{op: 'add', path: '/spec/tolerations', value: []}]) +
          object.spec.?tolerations.orValue([]).transformList(index, toleration,
            toleration.?key.orValue('') in variables.lateNodeTaints && has(toleration.tolerationSeconds),
            JSONPatch{op: 'remove', path: '/spec/tolerations/' + string(index) + '/tolerationSeconds'}) +
          variables.lateNodeTaints.filter(key, !object.spec.?tolerations.orValue([]).exists(toleration, toleration.?key.orValue('') == key)).map(key,
            JSONPatch{op: 'add', path: '/spec/tolerations/-', value: Object.spec.tolerations{key: key, operator: 'Exists', effect: 'NoExecute'}})
---
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicyBinding
metadata:
  name: lumen-wait
spec:
  policyName: lumen-wait
  matchResources:
    namespaceSelector:
      matchLabels: {lumen.example/gated: "true"}
