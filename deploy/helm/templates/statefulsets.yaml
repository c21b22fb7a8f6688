{{- $domain := include "spanfold.domain" . }}
{{- $coreCount := 3 }}
{{- $metaAddresses := list }}
{{- range $index := until $coreCount }}
{{- $metaAddresses = append $metaAddresses (printf "%s-core-%d.%s:9482" $.Release.Name $index $domain) }}
{{- end }}
{{- $rolesByGroup := dict "core" (list "collector" "worker" "query" "meta") "collector" (list "collector") "worker" (list "worker" "query") "query" (list "query") }}
{{- $lockSeconds := dig "restartLockTimeoutSeconds" 3600 .Values.AsMap | int }}
{{- range $name, $group := .Values.groups }}
{{- $roles := get $rolesByGroup $name }}
{{- $isWorker := has "worker" $roles }}
{{- $isAutoscaled := dig "autoscaling" "enabled" false $group }}
{{- $configuredCount := eq $name "core" | ternary $coreCount $group.replicas | int }}
{{- /* A count from kubectl scale or the autoscaler stays until the values change. Applying it again is no conflict. */}}
{{- $live := lookup "apps/v1" "StatefulSet" $.Release.Namespace (printf "%s-%s" $.Release.Name $name) }}
{{- $isUnchanged := eq (dig "metadata" "annotations" "spanfold/configured-replicas" "" $live) (toString $configuredCount) }}
{{- $liveCount := dig "spec" "replicas" 0 $live | int }}
{{- $resources := deepCopy (default dict $group.resources) }}
{{- with dig "requests" "memory" "" $resources }}
{{- $resources = merge $resources (dict "limits" (dict "memory" .)) }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "spanfold.labels" $ | nindent 4 }}
  annotations:
    spanfold/configured-replicas: {{ quote $configuredCount }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  {{- if not $isAutoscaled }}
  replicas: {{ $isUnchanged | ternary $liveCount $configuredCount }}
  {{- else if $live }}
  {{- /* An autoscaler ignores a StatefulSet without replicas. */}}
  replicas: {{ $liveCount | default 1 }}
  {{- end }}
  # Without a quorum, no meta node becomes ready until all of them run.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "spanfold.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $name }}
  template:
    metadata:
      annotations: {{ toJson $.Values.podAnnotations }}
      labels: {{- include "spanfold.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $name }}
        {{- range $roles }}
        spanfold-role-{{ . }}: "true"
        {{- end }}
    spec:
      serviceAccountName: {{ include "spanfold.serviceAccountName" $ | quote }}
      automountServiceAccountToken: false
      # Service links would set variables with the prefix SPANFOLD_.
      enableServiceLinks: false
      # On SIGTERM a worker waits for the restart lock, and a node saves its streams on the workers.
      # A drain is permanent, so no hook runs one.
      terminationGracePeriodSeconds: {{ $isWorker | ternary $lockSeconds 0 | add 120 }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson (default $.Values.nodeSelector $group.nodeSelector) }}
      tolerations: {{ toJson (default $.Values.tolerations $group.tolerations) }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        # The default policy would make the data files group-readable at each start.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if $isWorker }}
      affinity:
        # A worker holds the only other copy of some objects of each other worker, and a core pod a vote.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "spanfold.labels" $ | nindent 18 }}
                  spanfold-role-worker: "true"
      {{- end }}
      topologySpreadConstraints:
        {{- range $key, $policy := dict "topology.kubernetes.io/zone" $.Values.whenZoneSpreadUnsatisfiable "kubernetes.io/hostname" "ScheduleAnyway" }}
        - topologyKey: {{ $key }}
          maxSkew: 1
          whenUnsatisfiable: {{ quote $policy }}
          labelSelector:
            matchLabels: {{- include "spanfold.labels" $ | nindent 14 }}
              app.kubernetes.io/component: {{ $name }}
        {{- end }}
      containers:
        - name: spanfold
          image: {{ required "image is empty, expected an image built from the Dockerfile" $.Values.image | quote }}
          args:
            - node
            - --id=$(POD_NAME)
            - --roles={{ join "," $roles }}
            - --zone=$(POD_ZONE)
            # Collectors may share a machine, because a stream's two copies are on different ones.
            - --machine-id=$(NODE_NAME)
            - --advertise-host=$(POD_NAME).{{ $domain }}
            - --join={{ join "," $metaAddresses }}
            - --data-dir=/var/lib/spanfold/node
            - --tls-dir=/etc/spanfold/tls
            - --auth-file=/etc/spanfold/auth/auth.yaml
            - --otlp-grpc-listen=0.0.0.0:4317
            - --otlp-http-listen=0.0.0.0:4318
            - --monitor-listen=0.0.0.0:9485
            - --api-listen=0.0.0.0:9480
            - --listen=0.0.0.0:9481
            - --meta-listen=0.0.0.0:9482
            - --log-format=json
            {{- if $isWorker }}
            # Kubernetes updates all StatefulSets at once, and readiness orders the pods of only one.
            - --restart-lock-timeout={{ $lockSeconds }}s
            {{- end }}
            {{- range concat (default list $.Values.extraArgs) (default list $group.extraArgs) }}
            {{- /* Helm reads numbers as floats, which quote would write with an exponent. */}}
            - {{ kindIs "string" . | ternary . (toJson .) | quote }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          envFrom: {{ toJson $.Values.envFrom }}
          ports:
            - {name: monitor, containerPort: 9485}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 9485, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
            # With the pod's grace period, a hung worker would be killed only after restartLockTimeoutSeconds.
            terminationGracePeriodSeconds: 120
          readinessProbe:
            # A core pod stays in the OTLP service without a metadata quorum, because it still accepts spans.
            # One that refuses spans leaves the API service too, so keep_api keeps it if no other pod would be left.
            httpGet: {scheme: HTTPS, port: 9485, path: "/readyz?role={{ first $roles }}&keep_api{{ if $isWorker }}&rejoined{{ end }}"}
            timeoutSeconds: 5
            periodSeconds: 5
          lifecycle:
            # The services stop routing to the pod before it closes its listeners.
            preStop: {sleep: {seconds: 5}}
          resources: {{ toJson $resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/spanfold}
            - {name: tls, mountPath: /etc/spanfold/tls, readOnly: true}
            - {name: auth, mountPath: /etc/spanfold/auth, readOnly: true}
            {{- range $.Values.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: tls, secret: {secretName: {{ quote $.Values.tlsSecret }}, defaultMode: 0440}}
        - {name: auth, secret: {secretName: {{ quote $.Values.authSecret }}, defaultMode: 0440}}
        {{- range $.Values.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $group.storage }}}}
{{- end }}
