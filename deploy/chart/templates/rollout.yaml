{{- /*
A rollout ignores the disruption budget, and in a parallel StatefulSet it also ignores unready pods of lower
numbers. With members 0 and 1 down it would take member 4, and the quorum with it. This policy refuses that
deletion, and the controller tries again once they are back. It is in no namespace, hence its name.

It outlives the release. Once the last policy with a kind of parameter is deleted, an API server stops watching
that kind until it restarts, and a second install would be judged by the first one's last state.
*/}}
{{- $name := printf "galewatch-rollout.%s.%s" .Release.Namespace .Release.Name }}
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
  labels: { {{ include "galewatch.labels" . }} }
  annotations: {helm.sh/resource-policy: keep}
spec:
  paramKind: {apiVersion: apps/v1, kind: StatefulSet}
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}
    objectSelector:
      matchLabels: { {{ include "galewatch.roleLabels" (list . "member") }} }
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}]
  matchConditions:
    # The controller's user name depends on the distribution. But it sends no such option, while kubectl, the
    # garbage collector and the deletion of a namespace all do.
    - name: is-the-controllers
      expression: "!request.?options.?propagationPolicy.hasValue()"
    - name: is-ready-and-not-leaving
      expression: >-
        !has(oldObject.metadata.deletionTimestamp) && has(oldObject.status.conditions)
        && oldObject.status.conditions.exists(one, one.type == 'Ready' && one.status == 'True')
        && !oldObject.status.conditions.exists(one, one.type == 'DisruptionTarget' && one.status == 'True')
  validations:
    - message: another member of Galewatch's log is not ready, so the rollout waits for it
      reason: Forbidden
      expression: params.spec.replicas < 5 || params.status.?readyReplicas.orValue(0) >= 5
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
  labels: { {{ include "galewatch.labels" . }} }
  annotations: {helm.sh/resource-policy: keep}
spec:
  policyName: {{ $name }}
  paramRef:
    name: {{ .Release.Name }}-member
    namespace: {{ quote .Release.Namespace }}
    parameterNotFoundAction: Allow
  validationActions: [Deny]
