# Everything that Galewatch is allowed to do. The tests run it with exactly these rights.
apiVersion: v1
kind: ServiceAccount
metadata: {name: galewatch, namespace: default}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: galewatch}
rules:
  # To follow the cluster: `init --from kubernetes://...`
  - {apiGroups: [""], resources: [nodes, namespaces, pods], verbs: [list, watch]}
  - {apiGroups: [apps], resources: [deployments, replicasets, statefulsets, controllerrevisions], verbs: [list, watch]}
  # To act on it: `--actuator kubernetes://...`
  - {apiGroups: [""], resources: [nodes], verbs: [get, update]}
  - {apiGroups: [""], resources: [namespaces, pods], verbs: [list]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
  - {apiGroups: [apps], resources: [deployments, statefulsets], verbs: [get, update]}
  - {apiGroups: [apps], resources: [deployments, replicasets, statefulsets, daemonsets, controllerrevisions], verbs: [list]}
  - {apiGroups: [apps], resources: [replicasets, daemonsets], verbs: [update]}
  - {apiGroups: [batch], resources: [jobs, cronjobs], verbs: [list]}
  - {apiGroups: [""], resources: [resourcequotas], verbs: [create]}
  - {apiGroups: [""], resources: [resourcequotas], resourceNames: [galewatch-throttle], verbs: [get, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: galewatch}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: galewatch}
subjects:
  - {kind: ServiceAccount, name: galewatch, namespace: default}
