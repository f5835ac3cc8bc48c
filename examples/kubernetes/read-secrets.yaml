# Optional: lets Galewatch read the Secrets of one namespace. docs/kubernetes.md says which rollbacks need this.
#   kubectl apply -n NAMESPACE -f read-secrets.yaml
# It uses only the names of their keys, but Kubernetes has no right that shows those without the values.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: galewatch-secrets}
rules:
  - {apiGroups: [""], resources: [secrets], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: galewatch-secrets}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: galewatch-secrets}
subjects:
  # The chart's account is RELEASE-agent, in the release's namespace.
  - {kind: ServiceAccount, name: galewatch, namespace: default}
