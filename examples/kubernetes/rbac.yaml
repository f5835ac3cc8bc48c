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
  - {apiGroups: [""], resources: [nodes], verbs: [get, list, update]}
  - {apiGroups: [""], resources: [namespaces, pods], verbs: [list]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
  - {apiGroups: [apps], resources: [deployments, statefulsets], verbs: [get, update]}
  - {apiGroups: [apps], resources: [deployments, replicasets, statefulsets, daemonsets, controllerrevisions], verbs: [list]}
  - {apiGroups: [apps], resources: [replicasets, daemonsets], verbs: [update]}
  - {apiGroups: [autoscaling], resources: [horizontalpodautoscalers], verbs: [list, update]}
  - {apiGroups: [batch], resources: [jobs, cronjobs], verbs: [list]}
  - {apiGroups: [""], resources: [resourcequotas], verbs: [create]}
  - {apiGroups: [""], resources: [resourcequotas], resourceNames: [galewatch-throttle], verbs: [get, update]}
  # To see that a pod template can start, before a rollback or a restart stops a pod for it.
  # It may read no Secret, unless you also apply read-secrets.yaml.
  - {apiGroups: [""], resources: [configmaps, persistentvolumeclaims, serviceaccounts], verbs: [get]}
  - {apiGroups: [scheduling.k8s.io], resources: [priorityclasses], verbs: [get]}
  - {apiGroups: [node.k8s.io], resources: [runtimeclasses], verbs: [get]}
  - {apiGroups: [storage.k8s.io], resources: [storageclasses], verbs: [get]}
  - {apiGroups: [resource.k8s.io], resources: [resourceclaims, resourceclaimtemplates], verbs: [get]}
  - {apiGroups: [secrets-store.csi.x-k8s.io], resources: [secretproviderclasses], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: galewatch}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: galewatch}
subjects:
  - {kind: ServiceAccount, name: galewatch, namespace: default}
---
# A throttle lends room to rollouts by raising its quota. This keeps other pods out of that room.
# It does nothing in a namespace with no such loan, and needs Kubernetes 1.30 or later.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: galewatch-throttle}
spec:
  failurePolicy: Ignore
  paramKind: {apiVersion: v1, kind: ResourceQuota}
  matchConstraints:
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}]
  matchConditions:
    - name: room-is-lent
      expression: params != null && params.metadata.?annotations[?'galewatch.io/lent-to'].hasValue()
    - name: nobody-has-set-another-limit
      expression: >-
        params != null && quantity(params.metadata.?annotations[?'galewatch.io/raised-to'].orValue('-1'))
        == quantity(params.spec.?hard.?pods.orValue('0'))
  variables:
    - {name: notes, expression: params.metadata.annotations}
  validations:
    - message: "exceeded quota: galewatch-throttle, whose spare room is lent to a rollout"
      reason: Forbidden
      expression: >-
        quantity(params.status.used.pods).isLessThan(quantity(variables.notes['galewatch.io/open-to']))
        || object.metadata.?ownerReferences.orValue([]).exists(
          owner, owner.uid in variables.notes['galewatch.io/lent-to'].split(' '))
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: galewatch-throttle}
spec:
  policyName: galewatch-throttle
  paramRef: {name: galewatch-throttle, parameterNotFoundAction: Allow}
  validationActions: [Deny]
