{{- $domain := include "spanfold.domain" . }}
{{- $coreCount := 3 }}
{{- $metaAddresses := list }}
{{- range $index := until $coreCount }}
{{- $metaAddresses = append $metaAddresses (printf "%s-core-%d.%s:9482" $.Release.Name $index $domain) }}
{{- end }}
{{- $rolesByGroup := dict "core" (list "collector" "worker" "query" "meta") "collector" (list "collector") "worker" (list "worker" "query") }}
{{- range $name, $group := .Values.groups }}
{{- $roles := get $rolesByGroup $name | required (printf "groups.%s is unknown, expected core, collector or worker" $name) }}
{{- if and (eq $name "core") (hasKey $group "replicas") }}
{{- fail "groups.core.replicas cannot be set; add replicas to groups.collector or groups.worker" }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "spanfold.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ eq $name "core" | ternary $coreCount $group.replicas }}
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
      automountServiceAccountToken: false
      # Service links would set variables with the prefix SPANFOLD_.
      enableServiceLinks: false
      # On SIGTERM the node saves its streams on the workers. A drain is permanent, so no hook runs one.
      terminationGracePeriodSeconds: 120
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $.Values.nodeSelector }}
      tolerations: {{ toJson $.Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        # The default policy would make the data files group-readable at each start.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        # Any two pods may hold both copies of some data, so they must not share a machine.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "spanfold.labels" $ | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ $.Values.whenZoneSpreadUnsatisfiable | quote }}
          labelSelector:
            matchLabels: {{- include "spanfold.labels" $ | nindent 14 }}
              app.kubernetes.io/component: {{ $name }}
      containers:
        - name: spanfold
          image: {{ required "image is empty, expected an image built from the Dockerfile" $.Values.image | quote }}
          args:
            - node
            - --id=$(POD_NAME)
            - --roles={{ join "," $roles }}
            - --zone=$(POD_ZONE)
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
            {{- range $.Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          envFrom: {{ toJson $.Values.envFrom }}
          ports:
            - {name: monitor, containerPort: 9485}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 9485, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            # A core pod stays in the OTLP service without a metadata quorum, because it still accepts spans.
            # One that refuses spans leaves the API service too, so keep_api keeps it if no other pod would be left.
            httpGet: {scheme: HTTPS, port: 9485, path: "/readyz?role={{ first $roles }}&keep_api"}
            timeoutSeconds: 5
            periodSeconds: 5
          lifecycle:
            # The services stop routing to the pod before it closes its listeners.
            preStop: {sleep: {seconds: 5}}
          resources: {{ toJson $group.resources }}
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
