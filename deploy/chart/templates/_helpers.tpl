{{/* The labels of all of a release's objects, as the inside of a YAML flow mapping. */}}
{{- define "galewatch.labels" -}}
app.kubernetes.io/name: galewatch, app.kubernetes.io/instance: {{ quote .Release.Name }}
{{- end }}

{{/* The same for one role. It takes a list of the root context and "member" or "worker". */}}
{{- define "galewatch.roleLabels" -}}
{{ include "galewatch.labels" (first .) }}, app.kubernetes.io/component: {{ last . }}
{{- end }}
