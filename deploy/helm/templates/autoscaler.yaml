{{- $autoscaling := dig "collector" "autoscaling" dict .Values.groups }}
{{- if $autoscaling.enabled }}
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ .Release.Name }}-collector
  labels: {{- include "spanfold.labels" . | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ .Release.Name }}-collector}
  minReplicas: {{ $autoscaling.minReplicas }}
  maxReplicas: {{ $autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ $autoscaling.targetCPUPercent }}}}
  behavior:
    # A collector that stops copies its streams to the workers.
    scaleDown:
      policies: [{type: Percent, value: 10, periodSeconds: 60}]
{{- end }}
