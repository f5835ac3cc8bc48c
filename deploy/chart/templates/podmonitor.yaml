{{- with .Values.podMonitor.secret }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ quote $.Release.Name }}
  labels: {{ toJson $.Values.podMonitor.labels }}
spec:
  jobLabel: app.kubernetes.io/name  # deploy/alerts.yml expects the job "galewatch".
  selector:
    matchLabels: { {{ include "galewatch.labels" $ }} }
  podMetricsEndpoints:
    - port: https
      scheme: https
      authorization: {credentials: {name: {{ quote . }}, key: token}}
      tlsConfig:
        ca: {secret: {name: {{ quote . }}, key: ca.pem}}
        serverName: {{ $.Release.Name }}.{{ $.Release.Namespace }}.svc
{{- end }}
