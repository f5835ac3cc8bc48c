apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-agent
  labels: { {{ include "galewatch.labels" . }} }
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
{{- if .Values.kubernetes.enabled }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-kubeconfig
  labels: { {{ include "galewatch.labels" . }} }
data:
  kubeconfig: |
    apiVersion: v1
    kind: Config
    current-context: here
    contexts: [{name: here, context: {cluster: here, user: agent}}]
    users: [{name: agent, user: {tokenFile: /var/run/secrets/kubernetes.io/serviceaccount/token}}]
    clusters:
      - name: here
        cluster:
          server: {{ quote .Values.kubernetes.server }}
          certificate-authority: /var/run/secrets/kubernetes.io/serviceaccount/ca.crt
{{- /* rights.yaml links to the one list of rights. Its objects are in no namespace, so each release renames them. */}}
{{- $name := printf "galewatch.%s.%s" .Release.Namespace .Release.Name }}
{{- range .Files.Get "rights.yaml" | splitList "\n---\n" }}
{{- $object := fromYaml . }}
{{- $_ := set $object.metadata "name" $name }}
{{- if eq $object.kind "ClusterRoleBinding" }}
{{- $_ := set $object.roleRef "name" $name }}
{{- $_ := set (first $object.subjects) "name" (printf "%s-agent" $.Release.Name) }}
{{- $_ := set (first $object.subjects) "namespace" $.Release.Namespace }}
{{- else if eq $object.kind "ValidatingAdmissionPolicyBinding" }}
{{- $_ := set $object.spec "policyName" $name }}
{{- end }}
{{- /* See rollout.yaml for why a policy is kept. */}}
{{- if hasPrefix "ValidatingAdmissionPolicy" $object.kind }}
{{- $_ := set $object.metadata "annotations" (dict "helm.sh/resource-policy" "keep") }}
{{- end }}
{{- if ne $object.kind "ServiceAccount" }}
---
{{ toYaml $object }}
{{- end }}
{{- end }}
{{- end }}
