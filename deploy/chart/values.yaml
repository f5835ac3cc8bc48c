image:
  repository: ""  # Where you pushed the image that the Dockerfile builds. None is published.
  tag: ""  # By default, the chart's appVersion.
  pullSecrets: []  # Such as [{name: registry}].

port: 7100  # As `galewatch init --base-port`. Pods also reach one another on the next 19.

# The five machines that hold the log.
member:
  # Pods stay pending unless nodes are in this many zones. With fewer than 3, one zone holds a majority.
  zones: 3
  storage: 200Gi
  storageClass: ""
  resources:
    requests: {cpu: 4, memory: 4Gi}
  nodeSelector: {}
  tolerations: []

# More gateways, replicas and executors. Grow by five, one for each member.
worker:
  replicas: 0
  autoscaling:
    maxReplicas: 0  # If set, the number follows CPU use, from `replicas` up to this.
    cpuPercent: 50
  storage: 10Gi
  storageClass: ""
  resources:
    requests: {cpu: 2, memory: 3Gi}
  nodeSelector: {}
  tolerations: []

zoneLabel: topology.kubernetes.io/zone

# Gives the pods the rights in examples/kubernetes/rbac.yaml, through /run/galewatch/kubeconfig.
kubernetes:
  enabled: false
  server: https://kubernetes.default.svc

# For the Prometheus Operator.
podMonitor:
  secret: ""  # If set, the pods are scraped with this Secret's `token` and `ca.pem`.
  labels: {}

envFrom: []  # Such as [{secretRef: {name: aws}}], for the archive's AWS_* variables.
serviceAccountAnnotations: {}
podAnnotations: {}
priorityClassName: ""
