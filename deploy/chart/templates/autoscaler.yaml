{{- with .Values.worker }}
{{- if .autoscaling.maxReplicas }}
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $.Release.Name }}-worker
  labels: { {{ include "galewatch.labels" $ }} }
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $.Release.Name }}-worker}
  minReplicas: {{ max 1 .replicas }}
  maxReplicas: {{ .autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ .autoscaling.cpuPercent }}}}
  behavior:
    scaleDown:  # A group loses a vote while it moves, so workers leave one at a time.
      policies: [{type: Pods, value: 1, periodSeconds: 60}]
{{- end }}
{{- end }}
