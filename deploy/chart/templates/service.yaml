# For senders and people. Every machine's certificate holds this name.
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  labels: { {{ include "galewatch.labels" . }} }
spec:
  selector: { {{ include "galewatch.labels" . }} }
  ports: [{name: https, port: {{ .Values.port }}}]
