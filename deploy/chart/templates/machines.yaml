{{- /* The certificates hold these objects' names. `Chart` in cluster/config.py must give the same ones. */}}
{{- range $role := list "member" "worker" }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := include "galewatch.roleLabels" (list $ $role) }}
{{- $own := get $.Values $role }}
{{- $isMember := eq $role "member" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: { {{ $labels }} }
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # A machine becomes ready only by talking to the others.
  selector: { {{ $labels }} }
  ports: [{name: https, port: {{ $.Values.port }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: { {{ $labels }} }
spec:
  maxUnavailable: 1  # The log can spare two members. That leaves one for a failure.
  selector:
    matchLabels: { {{ $labels }} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: { {{ $labels }} }
spec:
  serviceName: {{ $name }}
  podManagementPolicy: Parallel  # No member is ready until the others have started.
  {{- if $isMember }}
  replicas: 5
  {{- else }}
  {{- if not $own.autoscaling.maxReplicas }}
  replicas: {{ $own.replicas }}
  {{- end }}
  persistentVolumeClaimRetentionPolicy: {whenScaled: Delete, whenDeleted: Delete}
  {{- end }}
  selector:
    matchLabels: { {{ $labels }} }
  template:
    metadata:
      labels: { {{ $labels }} }
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      serviceAccountName: {{ $.Release.Name }}-agent
      automountServiceAccountToken: {{ $.Values.kubernetes.enabled }}
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      priorityClassName: {{ quote $.Values.priorityClassName }}
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      nodeSelector: {{ toJson $own.nodeSelector }}
      tolerations: {{ toJson $own.tolerations }}
      topologySpreadConstraints:
        - topologyKey: {{ $.Values.zoneLabel }}
          maxSkew: 1
          labelSelector:
            matchLabels: { {{ $labels }} }
          {{- if $isMember }}
          whenUnsatisfiable: DoNotSchedule
          minDomains: {{ $own.zones }}
          {{- else }}
          whenUnsatisfiable: ScheduleAnyway
          {{- end }}
      {{- if $isMember }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { {{ $labels }} }
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: galewatch
          image: "{{ required "set image.repository to where you pushed the image" $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}"
          args:
            - node
            - $(GALEWATCH_CLUSTER)
            - $(POD_NAME)
            - --data=/var/lib/galewatch/data/galewatch
            - --bundle=/run/galewatch/bundle
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: GALEWATCH_CLUSTER, value: /var/lib/galewatch/{{ ternary "witness" "data" $isMember }}/cluster}
            # An emptyDir would make drains of this pod's node fail, Galewatch's own among them.
            - {name: TMPDIR, value: /dev/shm}
          envFrom: {{ toJson $.Values.envFrom }}
          ports: [{name: https, containerPort: {{ $.Values.port }}}]
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /v1/ready}
            periodSeconds: 5
            timeoutSeconds: 5
          # /v1/status answers without a quorum, so an outage restarts nobody.
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /v1/status}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 120
          # The supervisor restarts a process that ends. This is for one that hangs.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /v1/status}
            periodSeconds: 20
            timeoutSeconds: 15
            failureThreshold: 6
          resources: {{ toJson $own.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/galewatch/data}
            {{- if $isMember }}
            # It has its own volume, so that restoring the data from a snapshot does not restore it.
            - {name: witness, mountPath: /var/lib/galewatch/witness}
            {{- end }}
            - name: bundles
              mountPath: /run/galewatch/bundle
              subPathExpr: {{ ternary "$(POD_NAME)" $name $isMember }}  # A member sees only its own key.
              readOnly: true
            {{- if $.Values.kubernetes.enabled }}
            - {name: kubeconfig, mountPath: /run/galewatch/kubeconfig, subPath: kubeconfig, readOnly: true}
            {{- end }}
      volumes:
        - name: bundles
          projected:
            defaultMode: 0440
            sources:
              {{- range $suffix := ternary (list "-0" "-1" "-2" "-3" "-4") (list "") $isMember }}
              - secret: {name: {{ $name }}{{ $suffix }}, items: [{key: bundle, path: {{ $name }}{{ $suffix }}}]}
              {{- end }}
        {{- if $.Values.kubernetes.enabled }}
        - {name: kubeconfig, configMap: {name: {{ $.Release.Name }}-kubeconfig}}
        {{- end }}
  volumeClaimTemplates:
    {{- range $volume := ternary (list "data" "witness") (list "data") $isMember }}
    - metadata: {name: {{ $volume }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ ternary $own.storage "1Gi" (eq $volume "data") }}}}
    {{- end }}
{{- end }}
